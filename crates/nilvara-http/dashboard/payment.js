// Describes one payment of an account, which its idempotency key or its payment id selects.

import { ACTION_NAMES, getSeverity } from "./batch.js";
import {
  createCode,
  createFields,
  createQueryLink,
  createSummary,
  createUserText,
  fetchDetail,
  fetchJson,
  formatCount,
} from "./common.js";
import { INSTRUCTION_ACTIONS, describeInstructionState, fetchEvent, listTimeFields } from "./instruction.js";
import { describeReason, listOutcomeFields, listTransferFields } from "./transaction.js";

const PAYMENT_ID_PATTERN = /^[0-9a-f]{32}$/i;
const REPETITION_ADVICE = "Repeating the payment with the same key is safe. With another key, both could settle.";
const RETRY_ADVICE = "This attempt moved no funds. Repeat the payment with the same key to try again.";
const WITHHELD_ADVICE = `This node finalizes nothing at present. Look it up on another node. ${REPETITION_ADVICE}`;
const REUSE_WARNING =
  "The sender has used this id again. This is its first outcome, so see the account's payments for the others.";
const ADVICE = {
  not_found: `Check the account, and the key's spelling and letter case. Another node may hold it. ${REPETITION_ADVICE}`,
  unknown: `Look it up on another node. ${REPETITION_ADVICE}`,
  pending: `Wait: this normally takes seconds. ${REPETITION_ADVICE}`,
  rejected: RETRY_ADVICE,
  expired: RETRY_ADVICE,
};

/** An idempotency key can have the form of a payment id, so `key` counts as an id only if it finds nothing as a key. */
async function fetchPayment(address, key) {
  const path = `v1/accounts/${address}/payments`;
  const listByKey = await fetchJson(`${path}?${new URLSearchParams({ idempotency_key: key })}`);
  const hasAttempt = (list) => list.results[0].transaction_id !== null;
  if (hasAttempt(listByKey) || !PAYMENT_ID_PATTERN.test(key)) return listByKey;
  const listById = await fetchJson(`${path}/${key}`);
  return hasAttempt(listById) ? listById : listByKey;
}

function describeStatus({ status, reason, action }, checkedHeight, instruction) {
  if (status === "queued" || (status === "expired" && instruction?.number != null)) {
    return describeInstructionState(status, instruction);
  }
  const texts = {
    final: "It has settled.",
    cancelled: "It was cancelled, and can no longer settle. No funds moved.",
    unknown: `This node cannot tell whether it has settled. (${reason})`,
    not_found: `It has no outcome up to height ${formatCount(checkedHeight)}, and this node holds no attempt.`,
  };
  return texts[status] ?? describeReason(reason, action === "exchange");
}

export async function describePayment(genesis, address, key) {
  const list = await fetchPayment(address, key);
  const [payment] = list.results;
  const { payment_id, status, action, transaction_id } = payment;
  const content = transaction_id && (await fetchDetail(`v1/transactions/${transaction_id}/content`));
  const index = content?.payments?.findIndex((other) => other.payment_id === payment_id);
  const event = INSTRUCTION_ACTIONS.includes(action) ? await fetchEvent(payment.position) : null;
  const instruction = event?.instructions?.find((other) => other.payment_id === payment_id);
  const legs = content?.transfers.filter((transfer) => transfer.operation_index === index) ?? [];
  const transfers = legs.length > 0 ? legs : (instruction?.legs ?? []);
  const advice = status === "pending" && list.withheld_reason ? WITHHELD_ADVICE : ADVICE[status];
  const mayBeOutdated = list.withheld_reason && !["final", "cancelled"].includes(status);
  const warning = `Finality is withheld (${list.withheld_reason}), so other nodes may have a later outcome.`;
  return [
    createSummary(
      getSeverity(status),
      status.replace("_", " "),
      describeStatus(payment, list.checked_height, instruction),
    ),
    ...(mayBeOutdated ? [createSummary("warning", "withheld", warning)] : []),
    ...(payment.reuse_height ? [createSummary("warning", "reused", REUSE_WARNING)] : []),
    createFields([
      ["Account", createQueryLink(address)],
      ...(key.toLowerCase() === payment_id ? [] : [["Key", createUserText(key)]]),
      ["Payment id", createCode(payment_id)],
      ...(action ? [["Action", ACTION_NAMES[action]]] : []),
      ...(transaction_id ? [["Transaction", createQueryLink(transaction_id)]] : []),
      ...(instruction ? listTimeFields(instruction) : []),
      ...(advice ? [["What to do", advice]] : []),
    ]),
    ...transfers.map((transfer) => createFields(listTransferFields(genesis, transfer))),
    ...(payment.position ? [createFields(listOutcomeFields(payment))] : []),
  ];
}
