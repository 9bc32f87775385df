// Describes the payments of a batch. A transaction is one attempt, so each payment also shows the status of its id.

import { createBadge, createCode, createElement, createFields, createQueryLink, fetchDetail } from "./common.js";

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
  void: "Release of a hold",
};
const SEVERITIES = { final: "success", rejected: "error", expired: "error", pending: "warning", queued: "warning" };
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

/** Returns the label and the text that summarize a batch of a final block, in which a payment has taken effect. */
export function summarizeBatch({ payments }, content) {
  const settled = payments.filter(({ status }) => status === "final");
  if (settled.length === 0 && payments.some(({ status }) => status === "queued")) {
    return ["queued", "It has queued a payment, which can settle later. No funds moved here."];
  }
  if (settled.length === 0) return ["cancelled", "It has cancelled a payment, which can no longer settle. No funds moved."];
  if (settled.length < content.payments.length) {
    return ["partly final", `${settled.length} of its ${content.payments.length} payments settled here.`];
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

/** `listTransferFields` returns the fields of one transfer. */
export async function describeBatchPayments(answer, content, listTransferFields) {
  const ids = content.payments.map((payment) => payment.payment_id);
  const lookup = await fetchDetail(`v1/accounts/${content.sender}/payments/lookup`, { ids });
  return content.payments.map(({ payment_id, action }, index) => {
    const outcome = answer.payments?.find((payment) => payment.payment_index === index);
    const status = outcome?.status ?? (answer.position ? "skipped" : "pending");
    const reason = outcome?.reason && outcome.reason !== status ? ` (${outcome.reason})` : "";
    const isTerminal = ["final", "cancelled"].includes(status);
    // The summary already has the badge of a single payment.
    const label = content.payments.length > 1 ? createStatusBadge(status) : status;
    return createFields([
      [ACTION_NAMES[action], createElement("span", "", label, reason)],
      ["Payment id", createCode(payment_id)],
      ...(isTerminal ? [] : listOtherAttemptFields(answer.id, lookup?.results[index])),
      ...content.transfers.filter((transfer) => transfer.operation_index === index).flatMap(listTransferFields),
    ]);
  });
}
