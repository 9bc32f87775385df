// Describes an account: its balances and its recent payments.

import { ACTION_NAMES, createStatusBadge } from "./batch.js";
import {
  ApiError,
  createCode,
  createElement,
  createFields,
  createLookupLink,
  createNote,
  createPaymentLink,
  createQueryLink,
  createSummary,
  createTable,
  createUserText,
  fetchJson,
  formatAmount,
  formatCount,
  formatTime,
} from "./common.js";

const EVENT_COUNT = 20;
const MAX_ROW_COUNT = 200;
/** One request scans a bounded part of the history, so a search by reference can take several. */
const MAX_REQUEST_COUNT = 20;
const MAX_CACHE_AGE_MS = 5000;
const SUCCESSOR_NAME_PATTERN = / after [0-9a-f]{64}$/;
const PREDECESSOR_WARNING =
  "This network has replaced another, whose payments are not searched. Search a node of the replaced network before " +
  "you pay again.";

const HEADINGS = ["Status", "Direction", "Amount", "Time", "Counterparty", "Reference", "Transaction"];
const CANCELLATION_ADVICE =
  "The ledger records no reference for a payment that was cancelled while it was pending, so it may be one of these. " +
  "Look its idempotency key up to be sure.";

const shortenText = (text) => `${text.slice(0, 8)}…${text.slice(-6)}`;
const createShortLink = (query) => createQueryLink(query, shortenText(query));

function formatAge(seconds) {
  const [unit, length] = [
    ["days", 86400],
    ["hours", 3600],
    ["minutes", 60],
  ].find((entry) => seconds >= 2 * entry[1]) ?? ["s", 1];
  return `${formatCount(seconds / length)} ${unit}`;
}

/**
 * Joins pages until they have EVENT_COUNT events or MAX_ROW_COUNT transfers, or the history or the requests end.
 * If the node lacks the blocks of a page, the result has the earlier pages' events and the node's `refusal`.
 */
async function fetchRecentPage(address, filter) {
  const parameters = new URLSearchParams({ ...filter, normalize: true });
  const events = [];
  for (let requestCount = 1; ; requestCount++) {
    parameters.set("limit", EVENT_COUNT - events.length);
    let page;
    try {
      page = await fetchJson(`v1/accounts/${address}/recent?${parameters}`);
    } catch (error) {
      if (!(error instanceof ApiError) || !["history_unavailable", "syncing"].includes(error.code)) throw error;
      return { events, refusal: error.message };
    }
    events.push(...page.events);
    const isFull = events.length >= EVENT_COUNT || events.flatMap((event) => event.transfers).length >= MAX_ROW_COUNT;
    if (isFull || !page.has_more || requestCount === MAX_REQUEST_COUNT) return { ...page, events };
    parameters.set("before", page.next_cursor);
  }
}

function listPaymentRows(genesis, address, event) {
  const createRow = (direction, amount, counterparty, reference, status = event.status) => [
    createStatusBadge(status),
    direction,
    amount,
    formatTime(event.timestamp_ms),
    counterparty,
    reference,
    createShortLink(event.id),
  ];
  const describe = (text, ...details) => createElement("span", "wrapping", createElement("i", "", text), ...details);
  const createIdLink = (id) => createPaymentLink(event.sender, id, shortenText(id));
  const listedIds = new Set(event.transfers.map((transfer) => transfer.payment_id));
  const otherPayments = (event.payments ?? []).filter(({ payment_id }) => !listedIds.has(payment_id));
  const otherRows = otherPayments.map(({ action, status, payment_id }) =>
    createRow("none", "", "", describe(ACTION_NAMES[action], ": ", createIdLink(payment_id)), status),
  );
  const createFeeRow = (description, status) =>
    createRow("fee only", formatAmount(genesis, genesis.currencies[0].code, event.fee), "", description, status);
  if (event.transfers.length === 0 && event.fee_payer === address) {
    return [createFeeRow(describe("The fee of another account"))];
  }
  if (event.transfers.length === 0 && !event.payments) {
    if (event.nonce !== "0") return [createFeeRow(describe("No payment"))];
    const slot = `: number ${event.sequence} in lane ${event.lane}`;
    return [createFeeRow(describe("A payment was cancelled", slot), "cancelled")];
  }
  const transferRows = event.transfers.map(({ sender, recipient, asset, amount, reference }) =>
    createRow(
      sender !== address ? "in" : recipient === address ? "to itself" : "out",
      createElement("span", asset.includes(":") ? "wrapping" : "", formatAmount(genesis, asset, amount)),
      createShortLink(sender === address ? recipient : sender),
      createUserText(reference),
    ),
  );
  return [...transferRows, ...(event.sender === address ? otherRows : [])];
}

/** Returns the cancellations that a search by reference cannot exclude, unless `page` has a settled match. */
async function fetchCancellations(address, filter, page) {
  if (!filter.reference || page.events.some((event) => event.status === "final")) return null;
  const { reference, ...position } = filter;
  const cancellations = await fetchRecentPage(address, { ...position, cancellations: true });
  return cancellations.events.length > 0 ? cancellations : null;
}

function describeCancellations(genesis, address, { events, has_more }) {
  const rows = events.flatMap((event) => listPaymentRows(genesis, address, event));
  return [
    createElement("h2", "", has_more ? "The latest cancelled payments" : "Cancelled payments"),
    createElement("p", "", CANCELLATION_ADVICE),
    createElement("div", "", createTable(HEADINGS, rows)),
  ];
}

function describePayments(genesis, address, filter, { page, cancellations }) {
  const rows = page.events.flatMap((event) => listPaymentRows(genesis, address, event));
  const title = filter.reference
    ? ["Payments with the reference ", createUserText(filter.reference)]
    : "Recent payments";
  const blocks = filter.before ? "older blocks" : "final blocks";
  const noneText = cancellations ? `None has settled in the ${blocks}, but it may be cancelled.` : `The ${blocks} have none.`;
  const isSuccessor = SUCCESSOR_NAME_PATTERN.test(genesis.name);
  const emptyText = page.has_more || page.refusal || isSuccessor ? "None so far." : noneText;
  const olderLink = createLookupLink({ query: address, ...filter, before: page.next_cursor }, "Older payments");
  return [
    createElement("h2", "", title, filter.before ? " (continued)" : ""),
    createElement("div", "", rows.length > 0 ? createTable(HEADINGS, rows) : createNote(emptyText)),
    ...(page.has_more ? [createElement("p", "", "Older blocks have not been searched. ", olderLink)] : []),
    ...(page.refusal ? [createElement("p", "", `The search for payments is incomplete: ${page.refusal}.`)] : []),
    ...(isSuccessor ? [createElement("p", "", PREDECESSOR_WARNING)] : []),
    ...(cancellations ? describeCancellations(genesis, address, cancellations) : []),
    createNote("Pending payments are not searched. Look one up by its idempotency key or its transaction id."),
  ];
}

/**
 * Reading the history costs the node more than a balance, so `cache` keeps the result while the balances are unchanged.
 * The history is read after `account`, so it has every payment that the balances include.
 */
async function loadPayments(genesis, account, filter, cache) {
  const balances = JSON.stringify(account.balances);
  if (cache.balances !== balances || performance.now() > cache.expiryTime) {
    const page = await fetchRecentPage(account.address, filter);
    const cancellations = await fetchCancellations(account.address, filter, page);
    Object.assign(cache, { page, cancellations, balances, expiryTime: performance.now() + MAX_CACHE_AGE_MS });
  }
  return describePayments(genesis, account.address, filter, cache);
}

export async function describeAccount(genesis, address, filter, cache) {
  const account = await fetchJson(`v1/accounts/${address}`);
  const balances = Object.entries(account.balances).map(([code, amount]) =>
    createElement("p", "", formatAmount(genesis, code, amount)),
  );
  const ranges = account.lanes.flatMap((lane) => lane.pending_sequences);
  const pendingCount = ranges.reduce((count, range) => count + range.last - range.first + 1, 0);
  const pendingText = account.oldest_pending_checked_height === null ? formatCount(pendingCount) : "at least one batch";
  const text = `Final balances at height ${formatCount(account.height)}, from ${formatAge(account.age_seconds)} ago.`;
  const warning = `Finality is withheld (${account.withheld_reason}), so later payments may be missing.`;
  return [
    account.withheld_reason
      ? createSummary("warning", "account", `${text} ${warning}`)
      : createSummary("", "account", text),
    createFields([
      ["Account", createCode(account.address)],
      ["Balances", balances],
      ["Pending", `outgoing transactions: ${pendingText}`],
    ]),
    ...(await loadPayments(genesis, account, filter, cache)),
  ];
}
