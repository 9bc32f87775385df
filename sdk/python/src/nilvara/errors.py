"""Exceptions."""

from __future__ import annotations

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .status import PaymentStatus, TransactionStatus
    from .transaction import Transaction


class NilvaraError(Exception):
    """The base class of this package's exceptions."""


class InvalidInputError(NilvaraError, ValueError):
    """An argument or a file is invalid. Nothing was signed or sent."""


class VerificationError(InvalidInputError):
    """A receipt, checkpoint or offer does not prove what it states."""


class RequestError(NilvaraError):
    """A request failed. `code` is the node's error code, or None if no valid response arrived."""

    def __init__(self, message: str, code: str | None = None, is_retryable: bool = True) -> None:
        super().__init__(message)
        self.code = code
        self.is_retryable = is_retryable


class PaymentConflictError(InvalidInputError):
    """The idempotency key belongs to a final or queued payment with other content, which `status` shows."""

    def __init__(self, status: PaymentStatus) -> None:
        super().__init__(
            f"the idempotency key belongs to a different payment, which is {status.status} in transaction {status.id}"
        )
        self.status = status


class PaidRowError(InvalidInputError):
    """A row of `nilvara pay` without a key has paid or queued the recipient, asset and reference of a keyed call."""

    def __init__(self, transaction_id: str) -> None:
        super().__init__(
            "a row of `nilvara pay` has paid or queued this recipient, asset and reference in transaction "
            f"{transaction_id}; use a new reference for an additional payment"
        )
        self.transaction_id = transaction_id


class RejectedError(NilvaraError):
    """The call never moves funds: `status` is `rejected`, `expired` or `cancelled`."""

    def __init__(self, status: PaymentStatus | TransactionStatus) -> None:
        payment_id = getattr(status, "payment_id", None)
        super().__init__(f"payment {payment_id} is {status}" if payment_id else f"transaction {status.id} is {status}")
        self.status = status


class PermanentRefusalError(RejectedError):
    """The offer or the draft has expired outside a block, so its `status` has no `position`."""


class AbandonedPaymentError(NilvaraError):
    """An identical call without a key has ended without an outcome, so this one has paid nothing.

    `status` is that of the earlier payment.
    """

    def __init__(self, status: PaymentStatus, path: Path) -> None:
        super().__init__(
            f"no new payment was made: an identical call has left {path} without an outcome, and its payment "
            f"{status.payment_id or status.id} is {status.status}. Repeat the call with is_retry=True to resume it"
        )
        self.status = status


class AlreadyPaidError(AbandonedPaymentError):
    """The payment `status` is final, and this call has paid nothing. `path` is its journal entry, if it has one."""

    def __init__(self, status: PaymentStatus, path: Path | None = None) -> None:
        if path:
            super().__init__(status, path)
        else:
            NilvaraError.__init__(self, f"payment {status.payment_id} is already final in transaction {status.id}")
            self.status = status


class AmbiguousRetryError(NilvaraError):
    """The retry has found no abandoned payment, and has paid nothing."""

    def __init__(self) -> None:
        super().__init__(
            "no new payment was made: the retry has no abandoned payment to resume. The first call still runs, has "
            "reported its outcome, or has sent nothing. Once it has ended, look for the payment in the account's "
            "history, and send a missing one without is_retry"
        )


class UnresolvedError(NilvaraError):
    """The outcome is unknown. Repeat a payment's call. Resend plain `transactions`, but never sign them again.

    `statuses` holds the last known status of each payment or transaction, in the order of the call.
    """

    def __init__(
        self, message: str, statuses: Sequence[PaymentStatus | TransactionStatus], transactions: list[Transaction]
    ) -> None:
        super().__init__(message)
        self.statuses = statuses
        self.transactions = transactions


def verify_condition(condition: bool, message: str) -> None:
    if not condition:
        raise VerificationError(message)
