// Describes the payments of a batch. A transaction is one attempt, so each payment also shows the status of its id.

import {
  createBadge,
  createCode,
  createElement,
  createFields,
  createPaymentLink,
  createQueryLink,
  fetchDetail,
  formatAmount,
} from "./common.js";
import {
  INSTRUCTION_ACTIONS,
  describeInstructionState,
  fetchEvent,
  fetchPresentStates,
  listTimeFields,
} from "./instruction.js";

export const ACTION_NAMES = {
  transfer: "Transfer",
  exchange: "Exchange",
  set_policy: "Change of the account's keys",
  cancel: "Cancellation of a payment",
  close: "End of a payment at its deadline",
  retain: "Extension of an offer or a draft",
  queued_transfer: "Queued transfer",
  trade: "Trade",
  hold: "Hold",
  post: "Posting of a hold",
  void: "Void of a hold or a trade",
};
const SEVERITIES = {
  final: "success",
  rejected: "error",
  expired: "error",
  pending: "warning",
  queued: "warning",
  "still open": "warning",
  "partly final": "warning",
};
const ID_STATES = {
  final: "The payment has settled in ",
  cancelled: "The payment was cancelled in ",
  queued: "The payment waits on the ledger since ",
  pending: "Another attempt is pending: ",
  rejected: "A later attempt was rejected: ",
  expired: "A later attempt has expired: ",
};

export const getSeverity = (status) => SEVERITIES[status] ?? "";
export const createStatusBadge = (status) => createBadge(getSeverity(status), status);

/** Adds to each payment of `content` its outcome in the transaction, its instruction or decision, and what has followed. */
export async function loadBatchPayments(answer, content) {
  const ids = content.payments.map((payment) => payment.payment_id);
  const hasInstruction = content.payments.some(({ action }) =>
    [...INSTRUCTION_ACTIONS, "post", "void"].includes(action),
  );
  const lookup = await fetchDetail(`v1/accounts/${content.sender}/payments/lookup`, { ids });
  const event = hasInstruction ? await fetchEvent(answer.position) : null;
  const queuedIds = (answer.payments ?? [])
    .filter(({ status }) => status === "queued")
    .map(({ payment_id }) => payment_id);
  const findInstruction = (id) => event?.instructions?.find(({ payment_id }) => payment_id === id);
  const queued = queuedIds.map((payment_id) => findInstruction(payment_id) ?? { payment_id });
  const queuedStates = await fetchPresentStates(content.sender, queued, event ?? answer);
  const loadPayment = async (payment, index) => {
    const outcome = answer.payments?.find(({ payment_index }) => payment_index === index);
    const instruction = findInstruction(payment.payment_id);
    const decision = event?.decisions?.find(({ payment_index }) => payment_index === index);
    const [decidedState] =
      decision && outcome.status === "final"
        ? await fetchPresentStates(decision.instruction_sender, [{ payment_id: decision.instruction_id }], event)
        : [];
    const legs = content.transfers.filter((transfer) => transfer.operation_index === index);
    return {
      ...payment,
      status: outcome?.status ?? (answer.position ? "skipped" : "pending"),
      reason: outcome?.reason,
      idStatus: lookup?.results[index],
      instruction,
      decision,
      isResolution: event?.is_resolution ?? false,
      presentState: outcome?.status === "queued" ? queuedStates[queuedIds.indexOf(payment.payment_id)] : decidedState,
      legs: legs.length > 0 ? legs : (instruction?.legs ?? []),
    };
  };
  return Promise.all(content.payments.map(loadPayment));
}

/** Returns the label and the text that summarize a batch of a final block, in which a payment has taken effect. */
export function summarizeBatch(payments, content) {
  const listWithStatus = (expected) => payments.filter(({ status }) => status === expected);
  const [settled, queued, [first]] = [listWithStatus("final"), listWithStatus("queued"), payments];
  if (first.isResolution && settled.length < payments.length) {
    return payments.length === 1
      ? [first.status, describeInstructionState(first.status)]
      : ["resolved", `The ledger has ended ${payments.length} instructions here, of which ${settled.length} settled.`];
  }
  if (payments.length === 1 && first.decision) {
    const { status } = first.presentState;
    const text =
      status === "queued"
        ? "It is still open. A trade ends once both parties void it."
        : describeInstructionState(status);
    return [
      status === "queued" ? "still open" : "final",
      `The ledger has recorded this decision on an instruction. ${text}`,
    ];
  }
  if (settled.length === 0 && queued.length > 0) {
    const openCount = queued.filter(({ presentState }) => presentState.status === "queued").length;
    const [{ presentState, instruction }] = queued;
    return payments.length === 1
      ? [presentState.status, `It has queued a payment. ${describeInstructionState(presentState.status, instruction)}`]
      : [
          openCount > 0 ? "queued" : "ended",
          `It has queued ${queued.length} payments, of which ${openCount} are still open.`,
        ];
  }
  if (settled.length === 0)
    return ["cancelled", "It has cancelled a payment, which can no longer settle. No funds moved."];
  if (settled.length < payments.length) {
    return ["partly final", `${settled.length} of its ${payments.length} payments settled here.`];
  }
  return ["final", content.transfers.length > 0 ? "The funds moved." : "It moved no funds. Only the fee was paid."];
}

function listOtherAttemptFields(transactionId, idStatus) {
  if (!idStatus || idStatus.status === "unknown") {
    return [["Other attempts", "This node cannot tell whether one has settled. Look it up on another node."]];
  }
  if (idStatus.status === "not_found" || idStatus.transaction_id === transactionId) return [];
  return [["Other attempt", [ID_STATES[idStatus.status], createQueryLink(idStatus.transaction_id)]]];
}

function listResolutionFields(genesis, { presentState: { status, outcome }, legs }) {
  if (!outcome || status === "queued") return [];
  const posted =
    outcome.posted_amount && legs.length > 0
      ? [["Posted", formatAmount(genesis, legs[0].asset, outcome.posted_amount)]]
      : [];
  return [["Ended in", createQueryLink(outcome.transaction_id)], ...posted];
}

/** `listTransferFields` returns the fields of one transfer. */
export function describeBatchPayment(genesis, transactionId, payments, payment, listTransferFields) {
  const { action, payment_id, instruction, decision, presentState } = payment;
  const status = payment.status === "queued" ? presentState.status : payment.status;
  const reason = payment.reason && payment.reason !== status ? ` (${payment.reason})` : "";
  const isTerminal = ["final", "cancelled"].includes(status);
  // The summary already has the badge of a single payment.
  const label = payments.length > 1 ? createStatusBadge(status) : status;
  return createFields([
    [ACTION_NAMES[action], createElement("span", "", label, reason)],
    ["Payment id", createCode(payment_id)],
    ...(decision ? [["Instruction", createPaymentLink(decision.instruction_sender, decision.instruction_id)]] : []),
    ...(presentState ? listResolutionFields(genesis, payment) : []),
    ...(isTerminal || presentState ? [] : listOtherAttemptFields(transactionId, payment.idStatus)),
    ...payment.legs.flatMap(listTransferFields),
    ...(instruction ? listTimeFields(instruction) : []),
  ]);
}
