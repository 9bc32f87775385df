// What has become of the queued transfers, trades and holds that a transaction has queued or ended.

import { fetchDetail, formatTime } from "./common.js";

export const INSTRUCTION_ACTIONS = ["queued_transfer", "trade", "hold"];

const MAX_HISTORY_REQUEST_COUNT = 4;
const RESULT_TEXTS = {
  final: "It has settled.",
  cancelled: "It was cancelled or voided, and moved no funds.",
  expired: "Its deadline has passed, and it moved no funds.",
  rejected: "It has ended without moving funds.",
  unknown: "This node cannot tell whether it is still open.",
  ended: "It is no longer open. See the account's payments for its result.",
};

/** Returns the event of the transaction at `position`, or null if the node lacks its block. */
export async function fetchEvent(position) {
  const path = position && `v1/blocks/${position.height}/transactions?from_index=${position.index}&limit=1`;
  return (path && (await fetchDetail(path))?.events[0]) ?? null;
}

/** The event that queues an instruction has no `number`, but a repetition after an expiry differs in its deadline. */
function hasSameTerms(left, right) {
  const encodeTerms = ({ payment_id, action, not_before_ms, deadline_ms, legs }) =>
    JSON.stringify([payment_id, action, not_before_ms, deadline_ms, legs.map(({ operation_index, ...leg }) => leg)]);
  return encodeTerms(left) === encodeTerms(right);
}

/** Returns the state that the first resolution after `cursor` gives to each id of `sender`. The scan is bounded. */
async function fetchFirstResolutions(sender, cursor) {
  const states = new Map();
  for (let requestCount = 0; cursor && requestCount < MAX_HISTORY_REQUEST_COUNT; requestCount++) {
    const page = await fetchDetail(`v1/accounts/${sender}/history?${new URLSearchParams({ cursor })}`);
    for (const event of page?.events.filter((other) => other.is_resolution && other.sender === sender) ?? []) {
      for (const { payment_id, action, status } of event.instructions ?? []) {
        const postedLeg = action === "hold" ? event.transfers.find((leg) => leg.payment_id === payment_id) : null;
        const outcome = { transaction_id: event.id, posted_amount: postedLeg?.amount };
        if (!states.has(payment_id)) states.set(payment_id, { status, outcome });
      }
    }
    if (page?.has_more === false) return { states, isComplete: true };
    cursor = page?.next_cursor;
  }
  return { states, isComplete: false };
}

/**
 * Returns the present status of the `instructions` of `sender`, which were open at the event with `position` and `cursor`,
 * each with its `outcome` if that is known. An element without `legs` has only a `payment_id`.
 * A sender can use an id again, so the look-up's outcome counts only if it belongs to this instruction.
 */
export async function fetchPresentStates(sender, instructions, { position, cursor }) {
  if (instructions.length === 0) return [];
  const ids = instructions.map(({ payment_id }) => payment_id);
  const lookup = await fetchDetail(`v1/accounts/${sender}/payments/lookup`, { ids });
  const outcomeEvents = new Map();
  const isOwnOutcome = async (outcome, instruction) => {
    if (!outcome?.position) return false;
    if (outcome.status === "queued") return outcome.position.height <= position.height;
    if (outcome.position.height <= position.height) return outcome.position.height === position.height;
    if (!instruction.legs) return false;
    if (outcome.action === "cancel")
      return !outcome.follows_rejection && outcome.timestamp_ms < instruction.deadline_ms;
    const id = outcome.transaction_id;
    if (!outcomeEvents.has(id)) outcomeEvents.set(id, fetchEvent(outcome.position));
    const event = await outcomeEvents.get(id);
    return event?.is_resolution && event.instructions.some((other) => hasSameTerms(other, instruction));
  };
  let resolutions;
  const fetchState = async (instruction, index) => {
    const [id, outcome] = [ids[index], lookup?.results[index]];
    if (await isOwnOutcome(outcome, instruction)) return { status: outcome.status, outcome };
    const page = await fetchDetail(`v1/accounts/${sender}/instructions?payment_id=${id}&page_only=true`);
    const open = page?.instructions[0];
    if (open && instruction.legs && hasSameTerms(open, instruction)) return { status: "queued" };
    const { states, isComplete } = await (resolutions ??= fetchFirstResolutions(sender, cursor));
    if (states.has(id)) return states.get(id);
    if (open && !instruction.legs) return { status: isComplete ? "queued" : "unknown" };
    return { status: page && outcome?.position ? "ended" : "unknown" };
  };
  return Promise.all(instructions.map(fetchState));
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
