// Looks up a transaction or an account.

import {
  ApiError, REASONS, createCode, createFields, createSummary, createUserText, fetchJson, formatCount,
  formatRisk, formatShare,
} from "./common.js";

const SEVERITIES = { final: "success", rejected: "error", pending: "warning", unknown: "" };
const TRANSACTION_REASONS = {
  ...REASONS,
  awaiting_block: "No block contains it yet.",
  not_seen: "This node does not hold it. Another node may.",
  history_unavailable: "Its sequence number is used in a block that this node does not store. Ask another node.",
  insufficient_funds: "The balance was too low. Only the fee was paid.",
  expired: "It expired before a block contained it. Only the fee was paid.",
  conflict: "The transaction at this position used its sequence number. It moved no funds.",
};

/** Formats a decimal string of minor units without converting it to a floating-point number. */
function formatAmount(genesis, code, minorUnits) {
  const { decimals } = genesis.currencies.find((currency) => currency.code === code);
  const [amount, scale] = [BigInt(minorUnits), 10n ** BigInt(decimals)];
  const fraction = decimals > 0 ? `.${String(amount % scale).padStart(decimals, "0")}` : "";
  return `${(amount / scale).toLocaleString("en-US")}${fraction} ${code}`;
}

async function describeAccount(genesis, address) {
  const account = await fetchJson(`v1/accounts/${address}`);
  const balances = Object.entries(account.balances).map(([code, amount]) => [code, formatAmount(genesis, code, amount)]);
  const ranges = account.lanes.flatMap((lane) => lane.pending_sequences);
  const pendingCount = ranges.reduce((count, range) => count + range.last - range.first + 1, 0);
  const text = `Final balances. Pending outgoing transactions: ${formatCount(pendingCount)}.`;
  return [createSummary("", "account", text), createFields(balances)];
}

async function describeTransfers(genesis, { height, index }) {
  const page = await fetchJson(`v1/blocks/${height}/transactions?from_index=${index}&limit=1`);
  return page.events[0].transfers.map((transfer) =>
    createFields([
      ["Amount", formatAmount(genesis, transfer.asset, transfer.amount)],
      ["From", createCode(transfer.sender)],
      ["To", createCode(transfer.recipient)],
      ["Reference", createUserText(transfer.reference)],
    ]),
  );
}

async function describeTransaction(genesis, id) {
  const { status, reason, position, risk, assumptions } = await fetchJson(`v1/transactions/${id}`);
  const text = reason === null ? "The funds moved." : `${TRANSACTION_REASONS[reason]} (${reason})`;
  const summary = createSummary(SEVERITIES[status], status, text);
  if (position === null) return [summary];
  const conditions =
    `if the attacker has at most ${formatShare(assumptions.attacker_share)} of the hash rate ` +
    `and the delay is at most ${assumptions.delay_bound_seconds} s`;
  const fields = createFields([
    ["Position", `height ${formatCount(position.height)}, index ${formatCount(position.index)}`],
    ["Risk", `${formatRisk(risk)}, ${conditions}`],
  ]);
  // The position of a conflict is that of the other transaction.
  return [summary, fields, ...(reason === "conflict" ? [] : await describeTransfers(genesis, position))];
}

/** Returns the elements that describe `query`, or the reason why there is no answer. */
export async function describeQuery(genesis, query) {
  try {
    if (/^nv1[a-z0-9]+$/i.test(query)) return await describeAccount(genesis, query);
    if (/^[0-9a-f]+$/i.test(query)) return await describeTransaction(genesis, query);
    return [createSummary("error", "invalid", "Expected a hexadecimal transaction id, or an address (nv1…).")];
  } catch (error) {
    return [createSummary("error", "error", error instanceof ApiError ? error.message : "The node does not answer.")];
  }
}
