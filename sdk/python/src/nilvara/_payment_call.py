"""Decides the next step of one payment from a look-up of its id. Does no I/O. `docs/payments.md` has the rules."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field

from ._batch import (
    CANCEL,
    CLOSE,
    QUEUE_TAG,
    WINDOW_HEIGHTS,
    Payment,
    compute_content_hash,
    encode_shared_lock,
    get_not_before_ms,
)
from ._encoding import Json
from ._freshness import UNCONFIRMED_MESSAGE, LedgerHead, can_be_outdated
from ._http import MIN_CALL_DURATION, Node, check_timeout
from ._paid_rows import Row
from ._settlement import TIMEOUT_MARGIN, check_max_risk
from .errors import NilvaraError, PaidRowError, PaymentConflictError, UnresolvedError
from .status import PaymentStatus, PaymentStatusCallback

# These actions claim or void an id, so their hashes say nothing about the payment's content.
NEUTRAL_CONTENT_HASHES = {None, compute_content_hash(CANCEL), compute_content_hash(CLOSE)}

NO_NODES = frozenset[Node]()

Result = PaymentStatus | NilvaraError


@dataclass(eq=False)
class Attempt:
    """A signed batch. The calls whose payments it contains share it."""

    transaction_id: str
    encoding: bytes
    checked_height: int
    # The fee in force at the signature.
    operation_fee: int
    # Whether a node has accepted it, or a submission got no response.
    is_delivered: bool = False
    refusing_nodes: set[Node] = field(default_factory=set)


class PaymentCall:
    """One call for one payment id. `on_result` receives its outcome or its error, once.

    The payment's deadline is `deadline_ms`, or else `validity` seconds after the first look-up or `not_before_ms`.
    """

    def __init__(self, id: bytes, action: bytes, timeout: float, max_risk: float = 1.0) -> None:
        check_timeout(timeout)
        check_max_risk(max_risk)
        self.action, self.max_risk = action, max_risk
        self.deadline_ms: int | None = None
        self.validity: float | None = None
        self.from_height: int | None = None
        # The row that must be unpaid at the checked height of each attempt.
        self.row: Row | None = None
        # Whether the look-ups include it. Those that only await an attempt do not.
        self.needs_row = True
        # Each container of a waiting call makes the garbage collector's pauses longer, so empty ones are shared.
        self.on_result: Callable[[Result], object] | None = None
        self.on_status: PaymentStatusCallback | None = None
        self.result: Result | None = None
        self.assign_id(id)
        self.attempt: Attempt | None = None
        self.is_done = self.has_answer = self._is_closing = False
        self.start_time = time.monotonic()
        self.timeout_time = self.start_time + timeout
        # The nodes that cannot answer for this id.
        self.failed_nodes = NO_NODES
        # Set if one of them has another cause than missing history.
        self.last_refusal: NilvaraError | None = None
        # Whether the last status would decide the call, but is not known to be current.
        self.is_unconfirmed = False
        self._wait_cause = ""
        self._content_hash = compute_content_hash(action)
        self._own_ids: tuple[str, ...] = ()

    def assign_id(self, id: bytes) -> None:
        self.id, self.status = id, PaymentStatus(id.hex(), "unknown", "not_seen")

    def get_end_time(self) -> float:
        """Returns the `time.monotonic()` after which the call signs nothing."""
        return self.timeout_time if self.has_answer else max(self.timeout_time, self.start_time + MIN_CALL_DURATION)

    def get_request_deadline(self) -> float:
        return max(self.get_end_time(), self.timeout_time + TIMEOUT_MARGIN)

    def get_after_height(self) -> int | None:
        """Returns the height above which the call awaits an outcome."""
        return self.attempt.checked_height if self.attempt else None

    def handle_lookup(
        self, view: Json, row: Json | None, head: LedgerHead, is_current: Callable[[], bool]
    ) -> Payment | None:
        """Returns the payment to sign at `head`, if the call needs a new attempt. `view` must not be `unknown`.

        `row` is the status of `self.row`, if the look-up had it.
        A signature needs no current answer, because an outcome above the signed height voids the attempt.
        """
        status, is_late = PaymentStatus.from_json(view), time.monotonic() > self.get_end_time()
        self.has_answer = True
        # A change of the sender's keys has voided the instruction, and its rejection follows.
        if status.is_queued and status.reason and self.action != CANCEL:
            return None
        self.is_unconfirmed = can_be_outdated(status.status) and self._ends_call(status, head) and not is_current()
        if self.is_unconfirmed:
            return None
        if self._is_result(status):
            self._report_outcome(status, bool(view.get("meets_max_risk")))
            return None
        # The node can lag behind one that has answered before.
        if self.status.is_outcome or self.status.is_queued:
            return None
        if self._is_irrevocable(status):
            self.update_status(status)
            self.fail("an open hold or trade cannot be cancelled; its recipient, or both of its parties, can void it")
            return None
        if self.attempt:
            self.update_status(status if status.status == "pending" else self._create_unknown_status())
            if head.checked_height < self.attempt.checked_height:
                return None
        payment = None if is_late else self._select_payment(status, head)
        if payment and self.row and not (row or self._is_closing):
            self.needs_row = True
            return None
        return payment

    def has_signed(self, transaction_id: str | None) -> bool:
        return transaction_id in self._own_ids

    def _ends_call(self, status: PaymentStatus, head: LedgerHead) -> bool:
        return self._is_result(status) or self._is_irrevocable(status)

    def _is_irrevocable(self, status: PaymentStatus) -> bool:
        return status.is_queued and self.action == CANCEL and status.action != "queued_transfer"

    def _is_result(self, status: PaymentStatus) -> bool:
        """Another attempt's rejection is no result, because a later attempt of that caller may settle."""
        if status.is_queued:
            return self.action != CANCEL
        if status.is_closed and status.position and self.action != CANCEL:
            return True
        # The next signature checks the row. One with a key is another payment.
        if self.row and status.reason == "conflict":
            return False
        is_own = status.transaction_id in self._own_ids or self._is_same_instruction(status)
        return status.is_permanent or (is_own and self._is_above_attempt(status)) or self._is_above_queueing(status)

    def _is_same_instruction(self, status: PaymentStatus) -> bool:
        """A resolution is a transaction of its own."""
        return self.action.startswith(QUEUE_TAG) and status.content_hash == self._content_hash

    def _is_above_queueing(self, status: PaymentStatus) -> bool:
        queued_position = self.status.position if self.status.is_queued else None
        return bool(queued_position and status.position and status.position.height > queued_position.height)

    def _is_above_attempt(self, status: PaymentStatus) -> bool:
        return bool(self.attempt and status.position and status.position.height > self.attempt.checked_height)

    def _has_other_content(self, status: PaymentStatus) -> bool:
        return self.action != CANCEL and status.content_hash not in {self._content_hash, *NEUTRAL_CONTENT_HASHES}

    def _report_outcome(self, status: PaymentStatus, meets_max_risk: bool) -> None:
        if (status.is_final or status.is_queued) and self._has_other_content(status):
            self.finish(PaymentConflictError(status))
            return
        self.update_status(status)
        if self.max_risk == 1 or meets_max_risk:
            self.finish(status)
        elif status.risk and status.risk.signer_risk > self.max_risk:
            self.fail(f"waiting cannot lower signer_risk to max_risk {self.max_risk}")

    def _may_settle(self, status: PaymentStatus, head: LedgerHead) -> bool:
        """Returns whether a block after `head` can contain the last attempt."""
        is_in_window = self.attempt and head.checked_height < self.attempt.checked_height + WINDOW_HEIGHTS
        return bool(is_in_window) and not self._is_above_attempt(status)

    def _select_payment(self, status: PaymentStatus, head: LedgerHead) -> Payment | None:
        if status.is_closed and self.action != CANCEL:
            return None
        attempt, now_ms = self.attempt, head.get_time_ms()
        is_attempt_valid = attempt and self._may_settle(status, head) and head.operation_fee <= attempt.operation_fee
        if self.deadline_ms is None and self.validity is not None:
            self.deadline_ms = max(now_ms, get_not_before_ms(self.action) or 0) + round(self.validity * 1000)
        is_overdue = self.deadline_ms is not None and now_ms > self.deadline_ms
        if is_attempt_valid and (self._is_closing or not is_overdue):
            return None
        self._is_closing |= is_overdue
        # Other content is a conflict only once it is final, because an earlier call like this one may still win.
        if not self._is_closing and status.status == "pending" and self._has_other_content(status):
            self._wait_cause = f"; an attempt with other content is pending in transaction {status.id}"
            return None
        if self._is_closing:
            return Payment(self.id, None, CLOSE)
        lock = encode_shared_lock(self.row.lock_name, self.id) if self.row and head.has_locks else b""
        return Payment(self.id, self.deadline_ms, self.action, secondary_id=lock)

    def check_row(
        self, view: Json, row: Json, legacy_id: str | None, head: LedgerHead, is_current: Callable[[], bool]
    ) -> bool:
        """Returns whether the row is unpaid. `legacy_id` is the transaction in which an earlier release has paid it."""
        paying_id = row["transaction_id"] if row["status"] in ("final", "queued") else legacy_id
        # An attempt that may still settle decides the call.
        if paying_id and view["status"] != "pending" and not self._may_settle(PaymentStatus.from_json(view), head):
            self.is_unconfirmed = not is_current()
            if not self.is_unconfirmed:
                self.finish(PaidRowError(paying_id))
        elif row["status"] == "pending" and row["content_hash"] not in NEUTRAL_CONTENT_HASHES:
            self._wait_cause = f"; a row of `nilvara pay` with its reference is pending in {row['transaction_id']}"
            return False
        return not paying_id

    def record_attempt(self, attempt: Attempt) -> None:
        self.attempt, self._wait_cause, self.needs_row = attempt, "", False
        self._own_ids += (attempt.transaction_id,)
        self.status = self._create_unknown_status()

    def needs_submission(self) -> bool:
        """Returns whether the node of the last look-up may lack the attempt."""
        if self.is_done or self.is_unconfirmed or not self.attempt or self.status.is_outcome or self.status.is_queued:
            return False
        return (self.status.status, self.status.transaction_id) != ("pending", self.attempt.transaction_id)

    def _create_unknown_status(self) -> PaymentStatus:
        return PaymentStatus(
            self.id.hex(), "unknown", "not_seen", self.attempt.transaction_id if self.attempt else None
        )

    def update_status(self, status: PaymentStatus) -> None:
        if status != self.status:
            self.status = status
            if self.on_status:
                self.on_status(status)

    def finish(self, result: Result) -> None:
        if not self.is_done:
            self.is_done = True
            self.result = result
            if self.on_result:
                self.on_result(result)

    def get_outcome(self) -> PaymentStatus:
        """Raises the error of a call that has ended without one."""
        if isinstance(self.result, Exception):
            raise self.result
        assert self.result
        return self.result

    def fail(self, cause: str, source: BaseException | None = None) -> None:
        cause += f"; {UNCONFIRMED_MESSAGE}" if self.is_unconfirmed else ""
        error = UnresolvedError(
            f"payment {self.id.hex()} is {self.status}: {cause}{self._wait_cause}. Repeat the call", [self.status], []
        )
        error.__cause__ = source
        self.finish(error)


class ResolutionCall(PaymentCall):
    """Waits for the end of the instruction that `status` reports as queued, and sends nothing."""

    def __init__(self, status: PaymentStatus, timeout: float, max_risk: float) -> None:
        super().__init__(bytes.fromhex(status.payment_id), QUEUE_TAG, timeout, max_risk)
        self.status, self._content_hash = status, status.content_hash or ""
        self._queued_height = status.position.height if status.position else 0

    def get_after_height(self) -> int:
        return self._queued_height

    def _is_result(self, status: PaymentStatus) -> bool:
        """The same instruction can be queued again after an expiry that no look-up has shown."""
        if not status.position or status.position.height <= self._queued_height:
            return False
        if status.is_queued and self._is_same_instruction(status):
            self._queued_height = status.position.height
            return False
        return True
