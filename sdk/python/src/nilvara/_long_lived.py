"""Batches of one payment that collect signatures for longer than the ledger's window: offers and keyed drafts."""

import math

from ._address import format_address
from ._batch import (
    CANCEL,
    MAX_RETENTION_SECONDS,
    WINDOW_HEIGHTS,
    Batch,
    Payment,
    compute_content_hash,
    create_batch,
    encode_retained_lock,
    encode_retention,
    encode_shared_lock,
    generate_payment_id,
    get_not_before_ms,
)
from ._encoding import Reader
from ._freshness import LedgerHead, check_withheld_reason, confirm_answer
from ._nodes import NodePool
from ._paid_rows import LegacyRows, Row
from ._payment_call import Attempt, PaymentCall, ResolutionCall
from ._payment_engine import PaymentEngine, PaymentRun, look_up_payments
from ._settlement import DEFAULT_TIMEOUT
from .errors import (
    AlreadyPaidError,
    InvalidInputError,
    PaidRowError,
    PaymentConflictError,
    RejectedError,
    RequestError,
)
from .status import PaymentStatus, PaymentStatusCallback
from .transaction import Transaction


def check_open_payment(
    pool: NodePool, sender: bytes, payment: Payment, from_height: int | None, min_height: int = 0
) -> LedgerHead:
    """Returns a final block of at least `min_height` at which `payment` is neither settled nor cancelled."""

    def is_blocked(status: PaymentStatus) -> bool:
        return status.is_queued and (payment.action, status.action) != (CANCEL, "queued_transfer")

    def read_status() -> tuple[LedgerHead, tuple[LedgerHead, PaymentStatus]]:
        head, [status] = look_up_payments(pool, format_address(sender), [payment.id], from_height, min_height)
        return head, (head, status)

    # Only the refusal needs a current answer.
    head, status = confirm_answer(pool, read_status, lambda answer: not (is_blocked(answer[1]) or answer[1].is_closed))
    if status.is_final:
        is_same_payment = payment.action == CANCEL or status.content_hash == compute_content_hash(payment.action)
        raise AlreadyPaidError(status) if is_same_payment else PaymentConflictError(status)
    if (status.is_permanent or status.is_closed) and payment.action != CANCEL:
        raise RejectedError(status)
    if is_blocked(status):
        raise InvalidInputError(f"nothing was signed, because payment {status.payment_id} is queued")
    return head


def check_unpaid_row(pool: NodePool, sender: bytes, row: Row | None, from_height: int | None, min_height: int) -> None:
    """Raises `PaidRowError` if `nilvara pay` has paid `row`, by a look-up at `min_height` or later."""
    if not row:
        return
    address = format_address(sender)
    head, [status] = look_up_payments(pool, address, [bytes.fromhex(row.payment_id)], from_height, min_height)
    if status.is_final or status.is_queued:
        answers = pool.call_all_nodes(lambda node, timeout: [row.is_id_taken(status, node, pool.genesis, timeout)])
        if [True] not in answers:
            raise PaidRowError(status.id)
    check_withheld_reason(head.withheld_reason)
    if status.status == "pending":
        raise RequestError(f"a row of `nilvara pay` with this reference is pending in {status.id}; retry later")
    rows, height = LegacyRows(pool.genesis, address), head.checked_height
    # The list keeps an empty result from counting as no answer.
    for [ids] in pool.call_all_nodes(lambda node, timeout: [rows.find_rows(node, [row], height, from_height, timeout)]):
        if ids:
            raise PaidRowError(ids[row.payment_id])


def retain_payment(
    pool: NodePool,
    sender: bytes,
    payment: Payment,
    from_height: int | None,
    validity: float,
    payer: PaymentEngine,
    acceptance_period: float | None,
    row: Row | None,
) -> tuple[int, Payment]:
    """Retains the ids while a block can include them. Returns the height to sign, and the complete `payment`."""
    for name, seconds in (("validity", validity), ("acceptance_period", acceptance_period)):
        if seconds is not None and not 0 < seconds <= MAX_RETENTION_SECONDS:
            raise InvalidInputError(f"{name} is {seconds}, expected a positive number of seconds up to 366 days")
    head = check_open_payment(pool, sender, payment, from_height)
    check_unpaid_row(pool, sender, row, from_height, head.checked_height)
    now_ms, ids = head.get_time_ms(), [payment.id]
    if row and head.has_locks:
        payment = payment._replace(secondary_id=encode_shared_lock(row.lock_name, payment.id))
        ids.append(encode_retained_lock(row.lock_name))
    deadline_ms = max(now_ms, get_not_before_ms(payment.action) or 0) + math.ceil(validity * 1000)
    payment = payment._replace(deadline_ms=deadline_ms)
    if acceptance_period is not None:
        deadline_ms = min(deadline_ms, now_ms + math.ceil(acceptance_period * 1000))
        payment = payment._replace(acceptance_deadline_ms=deadline_ms)
    duration_seconds = min(math.ceil((deadline_ms - head.ledger_time_ms) / 1000), MAX_RETENTION_SECONDS)
    calls = [
        PaymentCall(generate_payment_id(), encode_retention(sender, id, duration_seconds), DEFAULT_TIMEOUT)
        for id in ids
    ]
    for call in calls:
        call.from_height = head.checked_height
    min_height = 0
    for retention in payer.run_calls(calls):
        if isinstance(retention, Exception):
            raise RequestError(f"cannot extend the ledger's memory of the payment id: {retention}") from retention
        if not (retention.is_final and retention.position):
            raise RequestError(f"cannot extend the ledger's memory of the payment id: the retention is {retention}")
        min_height = max(min_height, retention.position.height)
    head = check_open_payment(pool, sender, payment, from_height, min_height)
    check_unpaid_row(pool, sender, row, from_height, head.checked_height)
    return head.checked_height, payment


def create_long_lived_batch(
    pool: NodePool, sender: bytes, taker: bytes | None, checked_height: int, payment: Payment, signature_count: int
) -> Batch:
    batch = create_batch(
        sender, taker, checked_height, [payment], pool.operation_fee, signature_count, pool.max_fee_factor
    )
    return Batch.from_reader(Reader(batch._replace(is_long_lived=True).to_bytes()), pool.genesis)


class PresignedCall(PaymentCall):
    """Waits for one signed batch, which nobody can sign again. Without `transaction`, it sends nothing."""

    def __init__(self, batch: Batch, transaction: Transaction | None, timeout: float, max_risk: float) -> None:
        super().__init__(batch.payments[0].id, batch.payments[0].action, timeout, max_risk)
        self._batch, self._may_submit = batch, False
        self.record_attempt(
            Attempt(batch.compute_id(), transaction.encoding if transaction else b"", batch.checked_height, batch.fee)
        )

    def _is_result(self, status: PaymentStatus) -> bool:
        return status.is_permanent or self._is_above_attempt(status)

    def _is_own_outcome(self, status: PaymentStatus) -> bool:
        """Another offer with the same id is another deal, even with equal terms."""
        if status.transaction_id in self._own_ids:
            return True
        # A node of an earlier release omits `queuing_id`.
        is_other_trade = status.is_queued or status.queuing_id not in (None, *self._own_ids)
        return self._is_same_instruction(status) and not (self._batch.is_exchange and is_other_trade)

    def _ends_call(self, status: PaymentStatus, head: LedgerHead) -> bool:
        return super()._ends_call(status, head) or self._has_expired(head)

    def _has_expired(self, head: LedgerHead) -> bool:
        batch, deadline_ms = self._batch, self._batch.payments[0].get_inclusion_deadline_ms()
        has_left_window = not batch.is_long_lived and head.checked_height >= batch.checked_height + WINDOW_HEIGHTS
        return has_left_window or (deadline_ms is not None and head.ledger_time_ms > deadline_ms)

    def _report_outcome(self, status: PaymentStatus, meets_max_risk: bool) -> None:
        is_duplicate = (self._batch.is_exchange and status.is_final) or not status.is_permanent
        if is_duplicate and not self._is_own_outcome(status):
            if self.action == CANCEL:
                self.update_status(status)
                self.fail("the draft of the cancellation is outdated, so prepare a new one")
                return
            status = status._replace(status="rejected", reason="duplicate")
        super()._report_outcome(status, meets_max_risk)

    def _select_payment(self, status: PaymentStatus, head: LedgerHead) -> None:
        # Only now has a look-up confirmed `checked_height`, which is just the assertion of whoever prepared the batch.
        self._may_submit = True
        if self._has_expired(head):
            if self.action == CANCEL:
                self.fail("the draft of the cancellation has expired")
            else:
                self.finish(self.status._replace(status="expired", reason="expired"))

    def needs_submission(self) -> bool:
        return self._may_submit and bool(self.attempt and self.attempt.encoding) and super().needs_submission()


def settle_long_lived_batch(
    pool: NodePool,
    batch: Batch,
    transaction: Transaction | None,
    from_height: int | None,
    timeout: float,
    max_risk: float,
    on_status: PaymentStatusCallback | None = None,
) -> PaymentStatus:
    """Returns the outcome, whichever it is."""
    call = PresignedCall(batch, transaction, timeout, max_risk)
    # A higher `from_height` could hide the batch's own outcome.
    call.from_height = from_height and min(from_height, batch.checked_height + 1)
    call.on_status = on_status
    PaymentRun(pool, format_address(batch.sender), [call], None).complete_calls()
    return call.get_outcome()


def wait_for_resolution(
    pool: NodePool, sender: str, status: PaymentStatus, timeout: float, max_risk: float
) -> PaymentStatus:
    """Returns `status` itself unless it is `queued`."""
    if not status.is_queued:
        return status
    call = ResolutionCall(status, timeout, max_risk)
    call.from_height = call.get_after_height()
    PaymentRun(pool, sender, [call], None).complete_calls()
    return call.get_outcome()
