// What has become of the queued transfers, trades and holds that a transaction has queued or ended.

import { fetchDetail, formatTime } from "./common.js";

export const INSTRUCTION_ACTIONS = ["queued_transfer", "trade", "hold"];

const RESULT_TEXTS = {
  final: "It has settled.",
  cancelled: "It was cancelled or voided, and moved no funds.",
  expired: "Its deadline has passed, and it moved no funds.",
  rejected: "It has ended without moving funds.",
  unknown: "This node cannot tell whether it is still open.",
  ended: "It is no longer open. The sender has used its id more than once, so see the account's payments.",
};

/** Returns the event of the transaction at `position`, or null if the node lacks its block. */
export async function fetchEvent(position) {
  const path = position && `v1/blocks/${position.height}/transactions?from_index=${position.index}&limit=1`;
  return (path && (await fetchDetail(path))?.events[0]) ?? null;
}

/**
 * Returns the present status of the instructions `ids` of `sender`, which were open at `height`, each with its `outcome` if
 * that is known. A look-up gives an id's first settlement, and a sender can queue an id again, so it counts only from there.
 */
export async function fetchPresentStates(sender, ids, height) {
  if (ids.length === 0) return [];
  const lookup = await fetchDetail(`v1/accounts/${sender}/payments/lookup`, { ids });
  const fetchState = async (id, index) => {
    const outcome = lookup?.results[index];
    if (outcome?.position?.height >= height) return { status: outcome.status, outcome };
    const page = await fetchDetail(`v1/accounts/${sender}/instructions?payment_id=${id}&page_only=true`);
    return { status: page?.instructions.length > 0 ? "queued" : page && outcome?.position ? "ended" : "unknown" };
  };
  return Promise.all(ids.map(fetchState));
}

/** `instruction` is optional. */
export function describeInstructionState(status, instruction) {
  if (status !== "queued") return RESULT_TEXTS[status];
  const text = instruction?.action === "hold" ? "Its amount is locked for the recipient" : "It waits on the ledger";
  return `${text}${instruction ? ` until ${formatTime(instruction.deadline_ms)}` : ""}. No funds have moved yet.`;
}

export const listTimeFields = ({ not_before_ms, deadline_ms }) => [
  ...(not_before_ms > 0 ? [["Not before", formatTime(not_before_ms)]] : []),
  ["Deadline", formatTime(deadline_ms)],
];
