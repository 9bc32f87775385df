// Describes one transaction, and what to do about it.

import { describeBatchPayment, getSeverity, loadBatchPayments, summarizeBatch } from "./batch.js";
import {
  REASONS,
  createBadge,
  createCode,
  createElement,
  createFields,
  createQueryLink,
  createSummary,
  createUserText,
  fetchDetail,
  fetchJson,
  formatAmount,
  formatCount,
  formatRisk,
  formatShare,
  formatTime,
} from "./common.js";

const TRANSACTION_REASONS = {
  ...REASONS,
  awaiting_block: "No block contains it yet.",
  not_seen: "This node does not hold it. Another node may.",
  history_unavailable: "It may be in a block that this node does not store.",
  insufficient_funds: "The balance was too low. Only the fee was paid.",
  taker_insufficient_funds: "The taker's balance was too low. Only the fee was paid.",
  keys_changed: "A party's keys have changed since it was queued. It moved no funds.",
  instruction_unavailable: "The hold is not open, or does not permit this decision. Only the fee was paid.",
  expired: "It expired before a block contained it. Only the fee was paid.",
  insufficient_reserve: "A payer's native balance would have fallen below its reserve. Only the fee was paid.",
  supply_overflow: "The currency's supply would have exceeded its limit. Only the fee was paid.",
  offer_withdrawn: "The maker had withdrawn the offer. Only the fee was paid.",
  offer_unauthorized: "The keys that signed the offer do not control the maker's account. Only the fee was paid.",
  state_full: "The ledger has no capacity for the new account, balance or keys. Only the fee was paid.",
  offer_consumed: "The withdrawal came too late: look up the exchange itself. Only the fee was paid.",
  guard_conflict: "A concurrent transaction of the sender may have made the same payment. Only the fee was paid.",
  conflict: "Another transaction of the sender used its sequence number or secondary id. This one moved no funds.",
};
const RESEND_ADVICE =
  "The sender can safely resend the same signed transaction, or repeat the payment with the same idempotency key. " +
  "“nilvara cancel” reports whether it was cancelled or has settled.";
const NO_NEW_PAYMENT = "Do not make a new payment for it: both could settle.";
const ADVICE = {
  halted: "Treat it as neither paid nor failed, and do not pay again. Tell the node's operator now.",
  not_seen:
    `Check the id and the network's name above. ${RESEND_ADVICE} Until then, do not make a new payment for it. ` +
    "A transaction is one attempt: the sender's address with the idempotency key shows the status of the payment. " +
    "An offer that nobody has accepted reads the same, withdrawn or not. Its maker's “nilvara exchange withdraw” " +
    "with the offer file withdraws it if it is still open, and reports the outcome.",
  history_unavailable: `Look it up on a node that stores the whole history. ${NO_NEW_PAYMENT}`,
  guard_conflict: "Search the sender's payments for the reference before you pay again: its client may have signed again.",
  conflict: "Open the transaction that won before you pay again: it may be the same payment.",
};

async function describePendingAction(reason, content) {
  if (!reason.startsWith("awaiting_")) {
    return "This node finalizes nothing at present. Look it up on another node, or tell this node's operator.";
  }
  const isPlain = content && !content.payments;
  const account = reason === "awaiting_block" && isPlain && (await fetchDetail(`v1/accounts/${content.sender}`));
  if (account) {
    const lane = account.lanes.find(({ lane }) => lane === content.lane);
    const run = lane?.pending_sequences.find((range) => range.first === lane.next_sequence);
    const missingSequence = run ? run.last + 1 : lane?.next_sequence;
    if (missingSequence < content.sequence) {
      return (
        `It is stuck behind the sender's transaction number ${missingSequence} in lane ${content.lane}, which this ` +
        "node has not received. The sender must resend that one, or cancel this one with “nilvara cancel”."
      );
    }
  }
  return `Wait: this normally takes seconds. If it lasts, check the sender's balance. ${RESEND_ADVICE}`;
}

export function listOutcomeFields({ position, conflicting_id, risk, vote_risk, signer_risk, largest_key_share, assumptions }) {
  const share = formatShare(assumptions.attacker_share);
  return [
    ...(conflicting_id ? [["Won by", createQueryLink(conflicting_id)]] : []),
    ["Position", `height ${formatCount(position.height)}, index ${formatCount(position.index)}`],
    ["Risk", `${formatRisk(risk)}, if the attacker has at most ${share} of the hash rate`],
    ["Vote risk", formatRisk(vote_risk)],
    [
      "Signer risk",
      `${formatRisk(signer_risk)}; the largest key holds ${formatShare(largest_key_share)} of the weight`,
    ],
  ];
}

function listContentFields(genesis, content) {
  const { sender, fee_payer, lane, sequence, fee, expiry_height, payments } = content;
  const [senderName, payerName] = hasExchange(content) ? ["Maker", "Taker, pays fee"] : ["Sender", "Fee payer"];
  const plainExpiry = content.deadline_ms ? `at ${formatTime(content.deadline_ms)}` : "never";
  const openExpiry = payments ? `at ${formatTime(Math.max(...payments.map((payment) => payment.acceptance_deadline_ms ?? payment.deadline_ms)))}` : plainExpiry;
  return [
    [senderName, createQueryLink(sender)],
    ...(fee_payer ? [[payerName, createQueryLink(fee_payer)]] : []),
    ...(payments ? [] : [["Sequence", `number ${sequence} in lane ${lane}`]]),
    ["Fee", formatAmount(genesis, genesis.currencies[0].code, fee)],
    ["Expires", expiry_height === null ? openExpiry : `after height ${formatCount(expiry_height)}`],
  ];
}

export function listTransferFields(genesis, transfer) {
  return [
    ["Amount", formatAmount(genesis, transfer.asset, transfer.amount)],
    ["From", createQueryLink(transfer.sender)],
    ["To", createQueryLink(transfer.recipient)],
    ["Reference", createUserText(transfer.reference)],
  ];
}

/** `isExchange` is true for the exchange of a batch. That of a plain transaction has one reason for both parties. */
export function describeReason(reason, isExchange) {
  const isMakerUnfunded = isExchange && reason === "insufficient_funds";
  const text = isMakerUnfunded ? "The maker's balance was too low. Only the fee was paid." : TRANSACTION_REASONS[reason];
  return `${text} (${reason})`;
}

const hasExchange = (content) => content?.payments?.[0].action === "exchange";

function describeState(reason, content) {
  if (reason !== null) return describeReason(reason, hasExchange(content));
  return content.transfers.length > 0 ? "The funds moved." : "It contains no payment. Only the fee was paid.";
}

/** Returns the advice for an id whose sequence number a transaction without payments has used, and otherwise null. */
async function describeCancellation({ status, conflicting_id }) {
  const winner = conflicting_id && (await fetchDetail(`v1/transactions/${conflicting_id}/content`));
  if (!winner || winner.transfers.length > 0) return null;
  return (
    `${status === "rejected" ? "It" : "If the id is correct and of this network, it"} was cancelled: the transaction ` +
    "that used its sequence number contains no payment. Search the sender's payments for the reference before you pay again."
  );
}

function listReferenceWarnings(reference, content) {
  if (!reference || content?.transfers.some((transfer) => transfer.reference === reference)) return [];
  const text = content ? "This transaction has no transfer with exactly the reference " : "The node cannot compare the reference ";
  return [createElement("p", "", createBadge("warning", "reference"), " ", text, createUserText(reference), ".")];
}

export async function describeTransaction(genesis, id, reference) {
  const answer = await fetchJson(`v1/transactions/${id}`);
  const { status, reason, position } = answer;
  const fetchContent = status === "final" ? fetchJson : fetchDetail;
  const content =
    status === "unknown" || answer.conflicting_id ? null : await fetchContent(`v1/transactions/${id}/content`);
  const advice =
    (await describeCancellation(answer)) ??
    ADVICE[reason] ??
    (position ? null : `${await describePendingAction(reason, content)} ${NO_NEW_PAYMENT}`);
  const listFields = (transfer) => listTransferFields(genesis, transfer);
  const batchPayments = content?.payments && (await loadBatchPayments(answer, content));
  const payments = batchPayments
    ? batchPayments.map((payment) => describeBatchPayment(genesis, answer.id, batchPayments, payment, listFields))
    : (content?.transfers ?? []).map(listFields).map(createFields);
  const [label, text] =
    status === "final" && batchPayments ? summarizeBatch(batchPayments, content) : [status, describeState(reason, content)];
  // The expiry limits only the inclusion in a block, and says nothing about an instruction.
  const contentFields = content && listContentFields(genesis, content).filter(([name]) => !position || name !== "Expires");
  return [
    ...listReferenceWarnings(reference, content),
    createSummary(getSeverity(label), label, text),
    createFields([["Transaction", createCode(answer.id)], ...(advice ? [["What to do", advice]] : [])]),
    ...(answer.conflicting_id && !position
      ? [createFields([["If correct, lost to", createQueryLink(answer.conflicting_id)]])]
      : []),
    ...payments,
    ...(content ? [createFields(contentFields)] : []),
    ...(position ? [createFields(listOutcomeFields(answer))] : []),
  ];
}
