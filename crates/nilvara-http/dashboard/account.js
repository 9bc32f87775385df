// Describes an account: its balances and its recent payments.

import { ACTION_NAMES, createStatusBadge } from "./batch.js";
import {
  ApiError,
  createCode,
  createElement,
  createFields,
  createLookupLink,
  createNote,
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

const createShortLink = (query) => createQueryLink(query, `${query.slice(0, 8)}…${query.slice(-6)}`);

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
  const describe = (text) => createElement("i", "", text);
  const listedIds = new Set(event.transfers.map((transfer) => transfer.payment_id));
  const otherPayments = (event.payments ?? []).filter(({ payment_id }) => !listedIds.has(payment_id));
  const otherRows = otherPayments.map(({ action, status }) =>
    createRow("none", "", "", describe(ACTION_NAMES[action]), status),
  );
  const createFeeRow = (text) =>
    createRow("fee only", formatAmount(genesis, genesis.currencies[0].code, event.fee), "", describe(text));
  if (event.transfers.length === 0 && event.fee_payer === address) return [createFeeRow("The fee of another account")];
  if (event.transfers.length === 0 && !event.payments) {
    return [createFeeRow(event.nonce === "0" ? "A payment was cancelled" : "No payment")];
  }
  const transferRows = event.transfers.map(({ sender, recipient, asset, amount, reference }) =>
    createRow(
      sender !== address ? "in" : recipient === address ? "to itself" : "out",
      formatAmount(genesis, asset, amount),
      createShortLink(sender === address ? recipient : sender),
      createUserText(reference),
    ),
  );
  return [...transferRows, ...(event.sender === address ? otherRows : [])];
}

function describePayments(genesis, address, filter, page) {
  const rows = page.events.flatMap((event) => listPaymentRows(genesis, address, event));
  const headings = ["Status", "Direction", "Amount", "Time", "Counterparty", "Reference", "Transaction"];
  const title = filter.reference
    ? ["Payments with the reference ", createUserText(filter.reference)]
    : "Recent payments";
  const noneText = filter.before ? "The older blocks have none." : "The final blocks have none.";
  const isSuccessor = SUCCESSOR_NAME_PATTERN.test(genesis.name);
  const emptyText = page.has_more || page.refusal || isSuccessor ? "None so far." : noneText;
  const olderLink = createLookupLink({ query: address, ...filter, before: page.next_cursor }, "Older payments");
  return [
    createElement("h2", "", title, filter.before ? " (continued)" : ""),
    createElement("div", "", rows.length > 0 ? createTable(headings, rows) : createNote(emptyText)),
    ...(page.has_more ? [createElement("p", "", "Older blocks have not been searched. ", olderLink)] : []),
    ...(page.refusal ? [createElement("p", "", `The search for payments is incomplete: ${page.refusal}.`)] : []),
    ...(isSuccessor ? [createElement("p", "", PREDECESSOR_WARNING)] : []),
    createNote("Pending payments are not searched. Look one up by its transaction id."),
  ];
}

/**
 * Reading the history costs the node more than a balance, so `cache` keeps the result while the balances are unchanged.
 * The history is read after `account`, so it has every payment that the balances include.
 */
async function loadPayments(genesis, account, filter, cache) {
  const balances = JSON.stringify(account.balances);
  if (cache.balances !== balances || performance.now() > cache.expiryTime) {
    cache.page = await fetchRecentPage(account.address, filter);
    Object.assign(cache, { balances, expiryTime: performance.now() + MAX_CACHE_AGE_MS });
  }
  return describePayments(genesis, account.address, filter, cache.page);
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
