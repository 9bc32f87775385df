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
  listOmissionNotes,
} from "./common.js";
import { fetchPresentStates } from "./instruction.js";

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
const INSTRUCTION_HEADINGS = ["Kind", "Direction", "Amount", "Deadline", "Counterparty", "Reference", "Payment id"];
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
  const parameters = new URLSearchParams({ ...filter, normalize: true, unsettled: true });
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
    const rowCount = events.flatMap((event) => event.payments ?? event.transfers).length;
    const isFull = events.length >= EVENT_COUNT || rowCount >= MAX_ROW_COUNT;
    if (isFull || !page.has_more || requestCount === MAX_REQUEST_COUNT) return { ...page, events };
    parameters.set("before", page.next_cursor);
  }
}

/** Returns the cells of a leg from the account's side: the direction, the amount, the counterparty and the reference. */
const listLegCells = (genesis, address, { sender, recipient, asset, amount, reference }) => [
  sender !== address ? "in" : recipient === address ? "to itself" : "out",
  createElement("span", asset.includes(":") ? "wrapping" : "", formatAmount(genesis, asset, amount)),
  createShortLink(sender === address ? recipient : sender),
  createUserText(reference),
];

const isParty = (address, leg) => leg.sender === address || leg.recipient === address;

/** An instruction that `event` has queued gets a row only if it has a `presentStatus`, since its resolution has its own. */
function listPaymentRows(genesis, address, event) {
  const createRow = (status, [direction, amount, counterparty, reference]) => [
    createStatusBadge(status),
    direction,
    amount,
    formatTime(event.timestamp_ms),
    counterparty,
    reference,
    createShortLink(event.id),
  ];
  const describe = (text, ...details) => createElement("span", "wrapping", createElement("i", "", text), ...details);
  const createFeeRow = (status, description) =>
    createRow(status, ["fee only", formatAmount(genesis, genesis.currencies[0].code, event.fee), "", description]);
  const { transfers, rejected_transfers = [], instructions = [], payments = [] } = event;
  const findStatus = (leg, otherwise) =>
    payments.find(({ payment_id }) => payment_id === leg.payment_id)?.status ?? otherwise;
  const legs = [
    ...transfers.map((leg) => [findStatus(leg, event.status), leg]),
    ...rejected_transfers.map((leg) => [findStatus(leg, "rejected"), leg]),
  ];
  const listedIds = new Set(legs.map(([, leg]) => leg.payment_id));
  for (const instruction of instructions.filter(({ payment_id }) => !listedIds.has(payment_id))) {
    const status = instruction.status === "queued" ? instruction.presentStatus : instruction.status;
    legs.push(...instruction.legs.filter((leg) => status && isParty(address, leg)).map((leg) => [status, leg]));
    listedIds.add(instruction.payment_id);
  }
  const isNamed =
    legs.length > 0 || instructions.some((instruction) => instruction.legs.some((leg) => isParty(address, leg)));
  if (!isNamed && event.fee_payer === address)
    return [createFeeRow(event.status, describe("The fee of another account"))];
  if (!isNamed && !event.payments) {
    if (event.nonce !== "0") return [createFeeRow(event.status, describe("No payment"))];
    return [
      createFeeRow(
        "cancelled",
        describe("A payment was cancelled", `: number ${event.sequence} in lane ${event.lane}`),
      ),
    ];
  }
  const otherPayments = payments.filter(({ payment_id }) => event.sender === address && !listedIds.has(payment_id));
  const createOtherRow = ({ action, status, payment_id, payment_index }) => {
    const decision = event.decisions?.find((other) => other.payment_index === payment_index);
    const [sender, id] = decision ? [decision.instruction_sender, decision.instruction_id] : [event.sender, payment_id];
    return createRow(status, [
      "none",
      "",
      "",
      describe(ACTION_NAMES[action], ": ", createPaymentLink(sender, id, shortenText(id))),
    ]);
  };
  return [
    ...legs.map(([status, leg]) => createRow(status, listLegCells(genesis, address, leg))),
    ...otherPayments.map(createOtherRow),
  ];
}

/** Gives `presentStatus` to the instructions that `page` has queued, unless their resolution has a row. */
async function markOpenInstructions(page) {
  const endedIds = new Set();
  for (const { sender, position, cursor, instructions = [] } of page.events) {
    const isQueued = ({ status, payment_id }) => status === "queued" && !endedIds.delete(sender + payment_id);
    const queued = instructions.filter(isQueued);
    const states = await fetchPresentStates(sender, queued, { position, cursor });
    // A later resolution is on an earlier page, or has become final since this one was read.
    queued.forEach(
      (instruction, index) =>
        (instruction.presentStatus = states[index].status === "final" ? "settled later" : states[index].status),
    );
    instructions.filter(({ number }) => number !== null).forEach(({ payment_id }) => endedIds.add(sender + payment_id));
  }
}

/** Returns the cancellations that a search by reference cannot exclude, unless `page` has a settled or queued match. */
async function fetchCancellations(address, filter, page) {
  const hasMatch = (event) => (event.status === "final" && event.transfers.length > 0) || event.instructions;
  if (!filter.reference || page.events.some(hasMatch)) return null;
  const { reference, ...position } = filter;
  const cancellations = await fetchRecentPage(address, { ...position, cancellations: true });
  // A resolution states its reference, so the search has already covered it.
  const events = cancellations.events.filter((event) => !event.is_resolution);
  const isIncomplete = cancellations.has_more && cancellations.events.length > 0;
  return events.length > 0 || isIncomplete ? { ...cancellations, events } : null;
}

function describeOpenInstructions(genesis, address, { instructions, instruction_count }) {
  const listRows = ({ action, sender, payment_id, deadline_ms, legs }) =>
    legs.map((leg) => {
      const [direction, amount, counterparty, reference] = listLegCells(genesis, address, leg);
      const link = createPaymentLink(sender, payment_id, shortenText(payment_id));
      return [ACTION_NAMES[action], direction, amount, formatTime(deadline_ms), counterparty, reference, link];
    });
  return [
    createElement("h2", "", "Open instructions"),
    createElement("div", "", createTable(INSTRUCTION_HEADINGS, instructions.flatMap(listRows))),
    ...listOmissionNotes(instruction_count - instructions.length, "Later instructions"),
  ];
}

function describeCancellations(genesis, address, { events, has_more }) {
  const rows = events.flatMap((event) => listPaymentRows(genesis, address, event));
  return [
    createElement("h2", "", has_more ? "The latest cancelled payments" : "Cancelled payments"),
    createElement("p", "", CANCELLATION_ADVICE),
    createElement("div", "", createTable(HEADINGS, rows)),
  ];
}

function describePayments(genesis, address, filter, { page, cancellations, open }) {
  const rows = page.events.flatMap((event) => listPaymentRows(genesis, address, event));
  const title = filter.reference
    ? ["Payments with the reference ", createUserText(filter.reference)]
    : "Recent payments";
  const blocks = filter.before ? "older blocks" : "final blocks";
  const emptyListText = page.events.length > 0 ? "None has settled or ended." : `The ${blocks} have none.`;
  const noneText = cancellations ? `None has settled in the ${blocks}, but it may be cancelled.` : emptyListText;
  const isSuccessor = SUCCESSOR_NAME_PATTERN.test(genesis.name);
  const emptyText = page.has_more || page.refusal || isSuccessor ? "None so far." : noneText;
  const olderLink = createLookupLink({ query: address, ...filter, before: page.next_cursor }, "Older payments");
  return [
    ...(open.instruction_count > 0 && !filter.reference ? describeOpenInstructions(genesis, address, open) : []),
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
    // Without a reference, the open instructions have their own table.
    if (filter.reference) await markOpenInstructions(page);
    const open = await fetchJson(`v1/accounts/${account.address}/instructions?limit=${MAX_ROW_COUNT}`);
    Object.assign(cache, { page, cancellations, open, balances, expiryTime: performance.now() + MAX_CACHE_AGE_MS });
  }
  return describePayments(genesis, account.address, filter, cache);
}

export async function describeAccount(genesis, address, filter, cache) {
  const account = await fetchJson(`v1/accounts/${address}`);
  const balances = Object.entries(account.balances).map(([code, amount]) =>
    createElement("p", "", formatAmount(genesis, code, amount)),
  );
  const payments = await loadPayments(genesis, account, filter, cache);
  const describeHeld = ({ asset, held, available }) =>
    createElement(
      "p",
      "",
      `${formatAmount(genesis, asset, held)}, which leaves ${formatAmount(genesis, asset, available)}`,
    );
  const heldAmounts = cache.open.positions.filter(({ held }) => held !== "0").map(describeHeld);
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
      ...(heldAmounts.length > 0 ? [["Held", heldAmounts]] : []),
      ["Pending", `outgoing transactions: ${pendingText}`],
    ]),
    ...payments,
  ];
}
