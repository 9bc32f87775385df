"""Exceptions."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .status import TransactionStatus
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


class RejectedError(NilvaraError):
    """The transaction will never move funds. A new payment is safe, unless the reason is `guard_conflict`."""

    def __init__(self, status: TransactionStatus) -> None:
        super().__init__(f"transaction {status.id} is {status}")
        self.status = status


class PermanentRefusalError(NilvaraError):
    """The lane of the refused transaction can never open, or the transaction has expired outside a block."""

    def __init__(self, transaction_id: str, cause: RequestError) -> None:
        super().__init__(
            f"the payment was not made, and can be sent again, because transaction {transaction_id} can never move "
            f"funds: {cause}"
        )


class AlreadyPaidError(NilvaraError):
    """The call can be a retry or a further payment, and has paid nothing. `status` is the earlier payment's outcome."""

    def __init__(self, status: TransactionStatus) -> None:
        super().__init__(
            "no new payment was made: an identical one, whose call ended without an outcome, is final as transaction "
            f"{status.id}. Repeat the call with is_retry=True to acknowledge it. Later calls make new payments"
        )
        self.status = status


class AmbiguousRetryError(NilvaraError):
    """The retry can belong to several identical calls, and has paid nothing."""

    def __init__(self, transaction_id: str) -> None:
        super().__init__(
            "no new payment was made: this retry can repeat either the call that has signed transaction "
            f"{transaction_id}, or another identical call. Once all of them have ended, compare the account's history "
            "with the intended payments, and send a missing one as a new payment. A killed SDK process counts as such "
            "a call until you delete its file `returned-*` below the state directory"
        )


class UnresolvedError(NilvaraError):
    """A transaction has settled or may still settle. Resend `transactions`, but never sign the payment again.

    `statuses` holds the last known status of each transaction, in the order of the call.
    """

    def __init__(self, message: str, statuses: list[TransactionStatus], transactions: list[Transaction]) -> None:
        super().__init__(message)
        self.statuses = statuses
        self.transactions = transactions


def verify_condition(condition: bool, message: str) -> None:
    if not condition:
        raise VerificationError(message)
