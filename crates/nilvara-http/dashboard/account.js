// Describes an account: its balances and its recent payments.

import {
  ApiError,
  createBadge,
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
  listOmissionNotes,
} from "./common.js";

const EVENT_COUNT = 20;
const MAX_ROW_COUNT = 200;
/** One request scans a bounded part of the history, so a search by reference can take several. */
const MAX_REQUEST_COUNT = 20;
const MAX_CACHE_AGE_MS = 5000;

const createShortLink = (query) => createQueryLink(query, `${query.slice(0, 8)}…${query.slice(-6)}`);

function formatAge(seconds) {
  const [unit, length] = [
    ["days", 86400],
    ["hours", 3600],
    ["minutes", 60],
  ].find((entry) => seconds >= 2 * entry[1]) ?? ["s", 1];
  return `${formatCount(seconds / length)} ${unit}`;
}

/** Returns the first page that has events, or the last one that was requested. */
async function fetchRecentPage(address, filter) {
  const parameters = new URLSearchParams({ ...filter, limit: EVENT_COUNT });
  for (let requestCount = 1; ; requestCount++) {
    const page = await fetchJson(`v1/accounts/${address}/recent?${parameters}`);
    if (page.events.length > 0 || !page.has_more || requestCount === MAX_REQUEST_COUNT) return page;
    parameters.set("before", page.next_cursor);
  }
}

function listPaymentRows(genesis, address, event) {
  return event.transfers.map(({ sender, recipient, asset, amount, reference }) => [
    createBadge(event.status === "final" ? "success" : "error", event.status),
    sender !== address ? "in" : recipient === address ? "to itself" : "out",
    formatAmount(genesis, asset, amount),
    formatTime(event.timestamp_ms),
    createShortLink(sender === address ? recipient : sender),
    createUserText(reference),
    createShortLink(event.id),
  ]);
}

function describePayments(genesis, address, filter, page) {
  const rows = page.events.flatMap((event) => listPaymentRows(genesis, address, event));
  const headings = ["Status", "Direction", "Amount", "Time", "Counterparty", "Reference", "Transaction"];
  const title = filter.reference
    ? ["Payments with exactly the reference ", createUserText(filter.reference)]
    : "Recent payments";
  const emptyText = page.has_more ? "None so far; older blocks have not been searched." : "There are none.";
  const olderLink = createLookupLink({ query: address, ...filter, before: page.next_cursor }, "Older payments");
  return [
    createElement("h2", "", title, filter.before ? " (continued)" : ""),
    createElement(
      "div",
      "",
      rows.length > 0 ? createTable(headings, rows.slice(0, MAX_ROW_COUNT)) : createNote(emptyText),
    ),
    ...listOmissionNotes(rows.length - MAX_ROW_COUNT, "Further transfers of these transactions"),
    ...(page.has_more ? [createElement("p", "", olderLink)] : []),
  ];
}

/** Reading the history costs the node more than a balance, so `cache` keeps the result while it is likely current. */
async function loadPayments(genesis, account, filter, cache) {
  const balances = filter.reference ? "" : JSON.stringify(account.balances);
  if (cache.balances !== balances || performance.now() > cache.expiryTime) {
    try {
      cache.page = await fetchRecentPage(account.address, filter);
    } catch (error) {
      if (!(error instanceof ApiError) || error.code !== "history_unavailable") throw error;
      return [createNote(`The search for payments is incomplete: ${error.message}.`)];
    }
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
  const text = `Final balances at height ${formatCount(account.height)}, from ${formatAge(account.age_seconds)} ago.`;
  const warning = `Finality is withheld (${account.withheld_reason}), so later payments may be missing.`;
  return [
    account.withheld_reason
      ? createSummary("warning", "account", `${text} ${warning}`)
      : createSummary("", "account", text),
    createFields([
      ["Account", createCode(account.address)],
      ["Balances", balances],
      ["Pending", `outgoing transactions: ${formatCount(pendingCount)}`],
    ]),
    ...(await loadPayments(genesis, account, filter, cache)),
  ];
}
