"""Pays from one account with one key."""

import time
from collections.abc import Iterable, Mapping
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from copy import copy
from datetime import datetime
from pathlib import Path

from ._address import parse_address
from ._batch import (
    CANCEL,
    HOLD_TAG,
    SET_POLICY_TAG,
    compute_content_hash,
    convert_time,
    derive_payment_id,
    encode_instruction,
    select_payment_id,
)
from ._decisions import Decider
from ._http import check_timeout, limit_call
from ._journal import JournalEntry, PaymentJournal
from ._lane_signer import LaneSigner
from ._lanes import WALLET_LANES, check_validity
from ._long_lived import settle_long_lived_batch
from ._old_journal import OldEntry, convert_status, find_old_entry, look_up_old_entry
from ._operations import check_operation_count
from ._paid_rows import Row
from ._payment_call import PaymentCall
from ._payment_engine import PaymentEngine, look_up_payments
from ._settlement import DEFAULT_TIMEOUT, StatusCallback
from ._state import PathName, find_state_directory
from .account import DEFAULT_OFFER_VALIDITY, Account, Cancellation
from .client import Client
from .errors import (
    AbandonedPaymentError,
    AlreadyPaidError,
    AmbiguousRetryError,
    InvalidInputError,
    PaidRowError,
    PermanentRefusalError,
    RejectedError,
    RequestError,
    UnresolvedError,
    verify_condition,
)
from .exchange import Offer
from .genesis import Amount
from .keys import SecretKey
from .policy import SigningPolicy
from .status import PaymentStatus, PaymentStatusCallback, TransactionStatus
from .transaction import Transaction, Transfer, approve_body, attach_batch_approvals


class Wallet:
    """Threads may share a wallet, and concurrent payments then share their requests and transactions.

    A payment without a deadline, or a plain transaction, can settle for `validity` seconds. `fee_payer` pays the fees
    and reserves of payments. `state_directory` holds the ids of payments without a key. `from_height` accepts nodes
    that lack the account's history below it, so an idempotency key from there can pay again. Only plain transactions
    use `lane`, and only one wallet at a time may sign in it.
    """

    def __init__(
        self,
        client: Client,
        key: SecretKey,
        lane: int = 0,
        *,
        validity: float = 3600.0,
        state_directory: PathName | None = None,
        from_height: int | None = None,
        fee_payer: SecretKey | None = None,
    ) -> None:
        if lane not in WALLET_LANES:
            raise InvalidInputError(f"lane is {lane!r}, expected 0 to {WALLET_LANES[-1]}")
        check_validity(validity)
        self.address, self.lane = key.address, lane
        self._client, self._pool, self._genesis, self._key = client, client.pool, client.genesis, key
        self._validity, self._from_height = validity, from_height
        self._account = Account(client, key.address, retention_key=fee_payer or key, from_height=from_height)
        self._engine, self._signer = (
            PaymentEngine(self._pool, key, fee_payer),
            LaneSigner(self._pool, key, lane, validity),
        )
        self._state_directory = find_state_directory(state_directory)
        self._journal = PaymentJournal(self._state_directory, self._genesis, self.address)

    def send_transfer(
        self,
        transfer: Transfer,
        *,
        idempotency_key: str | None = None,
        is_retry: bool = False,
        deadline: datetime | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
        on_status: PaymentStatusCallback | None = None,
    ) -> PaymentStatus:
        """Returns once `transfer` is final, or raises `RejectedError` or `UnresolvedError`.

        Calls with one `idempotency_key` pay at most once in total, in any processes and through any nodes. Without a
        key, a call that ends without an outcome leaves its payment abandoned. An identical call then raises
        `AbandonedPaymentError`, unless `is_retry` makes it resume that payment. A retry never makes a new payment.
        """
        payment_id = b"" if idempotency_key is None else derive_payment_id(idempotency_key)
        call = self._create_call(payment_id, transfer.to_operation(self._genesis), deadline, timeout, max_risk)
        call.row = Row.from_transfer(transfer, self._genesis)
        if payment_id:
            return _require_success(self._engine.run_call(call, on_status))
        with ExitStack() as locks:
            with limit_call(timeout):
                entry = self._claim_entry(call, is_retry, locks)
            if isinstance(entry, OldEntry):
                outcome = self._resume_old_entry(call, entry, timeout, on_status)
            else:
                outcome = self._run_entry(call, entry, is_retry, on_status)
            _remove_entry(entry.path)
        return _require_success(outcome)

    def start_transfer(
        self,
        transfer: Transfer,
        *,
        idempotency_key: str,
        deadline: datetime | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
    ) -> Future[PaymentStatus]:
        """Returns at once, with a future that ends like `send_transfer`. The process does not wait for it at its exit.

        The future's callbacks run in a thread that also serves other payments, so they must not block.
        """
        payment_id, action = derive_payment_id(idempotency_key), transfer.to_operation(self._genesis)
        call = self._create_call(payment_id, action, deadline, timeout, max_risk)
        call.row = Row.from_transfer(transfer, self._genesis)
        return self._engine.start_call(call)

    def send_transfers(
        self,
        transfers: Mapping[str, Transfer],
        *,
        deadline: datetime | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
    ) -> dict[str, PaymentStatus]:
        """Makes independent payments, by idempotency key. Returns each outcome: check `is_final`.

        If any has none, as after a `PaymentConflictError`, raises `UnresolvedError` once all have ended.
        """
        calls = []
        for key, transfer in transfers.items():
            try:
                payment_id, action = derive_payment_id(key), transfer.to_operation(self._genesis)
            except (InvalidInputError, TypeError) as error:
                raise type(error)(f"transfers[{key!r:.80}]: {error}") from None
            calls.append(self._create_call(payment_id, action, deadline, timeout, max_risk))
            calls[-1].row = Row.from_transfer(transfer, self._genesis)
        results = dict(zip(transfers, self._engine.run_calls(calls), strict=True))
        outcomes = {key: result for key, result in results.items() if isinstance(result, PaymentStatus)}
        for key, result in results.items():
            if isinstance(result, Exception):
                message = (
                    f"{len(results) - len(outcomes)} of {len(results)} payments have no outcome; {key!r}: {result}"
                )
                raise UnresolvedError(message, [call.status for call in calls], []) from result
        return outcomes

    def queue_transfer(
        self,
        transfer: Transfer,
        duration: float,
        *,
        idempotency_key: str,
        not_before: datetime | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
    ) -> PaymentStatus:
        """Like `send_transfer`, but waits on the ledger for funds, `duration` seconds from `not_before` or now.

        Returns `final` or `queued`. See `Client.wait_for_resolution`.
        """
        not_before_ms = convert_time("not_before", not_before) if not_before else 0
        action = encode_instruction(transfer.to_operation(self._genesis), not_before_ms)
        call = PaymentCall(derive_payment_id(idempotency_key), action, timeout, max_risk)
        return self._queue_instruction(call, transfer, duration)

    def create_hold(
        self,
        transfer: Transfer,
        duration: float,
        *,
        idempotency_key: str,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
    ) -> PaymentStatus:
        """Locks the amount for `duration` seconds, once per key. Returns `queued`, or `final` once it is posted."""
        action = encode_instruction(HOLD_TAG + transfer.to_operation(self._genesis)[1:], 0)
        currency = self._genesis.get_currency(transfer.asset)
        if currency == self._genesis.currencies[0] or currency.code.endswith(f":{self.address}"):
            raise InvalidInputError(
                f"asset is {currency.code}, but a hold excludes the native and the sender's own currency"
            )
        call = PaymentCall(derive_payment_id(idempotency_key), action, timeout, max_risk)
        return self._queue_instruction(call, transfer, duration)

    def post_hold(
        self,
        sender: str,
        idempotency_key: str | None = None,
        *,
        funds: tuple[str, Amount],
        payment_id: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
    ) -> PaymentStatus:
        """Pays `funds`, a currency code and an amount, of a hold of `sender` to its recipient, and releases the rest.

        The recipient can post any part, and the sender only the whole. Ends like a keyed `send_transfer`.
        Raises `PaymentConflictError` if no hold is open, and `sender` has used the id for several.
        """
        currency, decider = (
            self._genesis.get_currency(funds[0]),
            self._create_decider(sender, select_payment_id(idempotency_key, payment_id), timeout),
        )
        return decider.post_hold(currency.code, currency.to_minor_units(funds[1]), max_risk)

    def void_instruction(
        self,
        sender: str,
        idempotency_key: str | None = None,
        *,
        payment_id: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> PaymentStatus:
        """Voids a hold as its recipient, or consents to voiding a trade. Otherwise raises `RejectedError`.

        Returns the status of the instruction, which is `queued` until the other party of a trade consents too.
        """
        return self._create_decider(sender, select_payment_id(idempotency_key, payment_id), timeout).void_instruction()

    def _create_decider(self, sender: str, payment_id: bytes, timeout: float) -> Decider:
        parse_address(sender)
        check_timeout(timeout)
        end_time = time.monotonic() + timeout
        return Decider(self._pool, self._engine, self.address, self._from_height, sender, payment_id, end_time)

    def get_payment(self, idempotency_key: str | None = None, *, payment_id: str | None = None) -> PaymentStatus:
        """Like `Client.get_payment`, for this account."""
        return self._client.get_payment(
            self.address, idempotency_key, payment_id=payment_id, from_height=self._from_height
        )

    def cancel_payment(
        self, idempotency_key: str | None = None, *, payment_id: str | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> Cancellation:
        """Claims the id for good, also before any attempt, unless it settles first. It is safe to repeat."""
        call = PaymentCall(select_payment_id(idempotency_key, payment_id), CANCEL, timeout)
        call.from_height = self._from_height
        outcome = self._engine.run_call(call)
        return Cancellation(not outcome.is_final, outcome)

    def set_policy(
        self, policy: SigningPolicy, *, idempotency_key: str, timeout: float = DEFAULT_TIMEOUT, max_risk: float = 1.0
    ) -> PaymentStatus:
        """Replaces the keys that control the account, at most once per key, and ends like `send_transfer`."""
        payment_id, action = derive_payment_id(idempotency_key), SET_POLICY_TAG + policy.to_bytes()
        return _require_success(self._engine.run_call(self._create_call(payment_id, action, None, timeout, max_risk)))

    def sign_offer(
        self,
        taker: str,
        *,
        pay: tuple[str, Amount],
        receive: tuple[str, Amount],
        reference: str = "",
        validity: float = DEFAULT_OFFER_VALIDITY,
        idempotency_key: str | None = None,
        is_binding: bool = False,
        not_before: datetime | None = None,
        acceptance_period: float | None = None,
    ) -> Offer:
        """Offers to swap `pay` for `receive`, each a currency code and an amount. Reserves no funds.

        Waits for a transaction that makes the ledger remember the offer's id. Offers with one `idempotency_key` settle
        at most once in total. Once one has, the call raises `AlreadyPaidError`.

        With `is_binding` it is a trade, which waits on the ledger for `validity` seconds from `not_before` or now.
        The taker must accept it within `acceptance_period` seconds, by default 600.
        """
        draft = self._account.prepare_offer(
            taker,
            pay=pay,
            receive=receive,
            reference=reference,
            validity=validity,
            idempotency_key=idempotency_key,
            is_binding=is_binding,
            not_before=not_before,
            acceptance_period=acceptance_period,
        )
        return draft.add_signature(self._key, is_offline=True).to_offer()

    def accept_offer(
        self,
        offer: Offer,
        *,
        is_binding: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
        on_status: PaymentStatusCallback | None = None,
    ) -> PaymentStatus:
        """Settles both legs or neither, and ends like `send_transfer`. Accepting again returns the same outcome.

        A trade needs `is_binding`, and returns `queued` until it is funded. See `Client.wait_for_offer`.
        """
        offer = Offer.from_json(offer.to_json(), self._genesis)
        if is_binding != offer.is_binding:
            raise InvalidInputError(f"is_binding is {is_binding}, but that of the offer is {offer.is_binding}")
        verify_condition(offer.taker.address == self.address, f"only {offer.taker.address} can accept the offer")
        batch = offer.to_batch()
        signature = self._key.sign_message(batch.compute_signing_hashes(self._genesis)[1])
        transaction = attach_batch_approvals(batch, offer.maker_approvals, {self._key.public_key: signature})
        return _require_success(
            settle_long_lived_batch(self._pool, batch, transaction, self._from_height, timeout, max_risk, on_status)
        )

    def sign_transfers(self, transfers: Iterable[Transfer], transfers_per_transaction: int = 1) -> list[Transaction]:
        """Signs plain transactions in order, and sends nothing. After an exception, no sequence number is used.

        The 1 to 256 transfers of one transaction settle together or not at all.
        """
        check_operation_count("transfers_per_transaction", transfers_per_transaction)
        operations: list[bytes] = []
        for transfer in transfers:
            try:
                operations.append(transfer.to_operation(self._genesis))
            except (InvalidInputError, TypeError) as error:
                raise type(error)(f"transfers[{len(operations)}]: {error}") from None
        starts = range(0, len(operations), transfers_per_transaction)
        return self._signer.sign_transactions(
            [operations[start : start + transfers_per_transaction] for start in starts]
        )

    def settle_transactions(
        self,
        transactions: Iterable[Transaction],
        *,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
        on_status: StatusCallback | None = None,
    ) -> list[TransactionStatus]:
        """Returns each outcome, `final` or `rejected`, once its risk is at most `max_risk`.

        Resends whatever the current node lacks, and changes node after a failure or a stall. `on_status` receives
        every change of a status. Raises `UnresolvedError` after `timeout` seconds, or if every node refuses.

        A lower sequence number that no node holds and no other call is settling gets a no-op, which cancels any
        transaction that was signed for it.
        """
        return self._signer.settle_transactions(list(transactions), timeout, max_risk, on_status)

    def _create_call(
        self, payment_id: bytes, action: bytes, deadline: datetime | None, timeout: float, max_risk: float
    ) -> PaymentCall:
        call = PaymentCall(payment_id, action, timeout, max_risk)
        call.validity, call.from_height = self._validity, self._from_height
        if deadline is not None:
            call.deadline_ms = convert_time("deadline", deadline)
        return call

    def _queue_instruction(self, call: PaymentCall, transfer: Transfer, duration: float) -> PaymentStatus:
        check_validity(duration)
        call.row = Row.from_transfer(transfer, self._genesis)
        call.validity, call.from_height = duration, self._from_height
        return _require_success(self._engine.run_call(call))

    def _claim_entry(self, call: PaymentCall, is_retry: bool, locks: ExitStack) -> JournalEntry | OldEntry:
        """Returns the locked entry of a new payment, or with `is_retry` that of an abandoned one."""
        content_hash, sender = compute_content_hash(call.action), self._key.account_key
        entry = self._journal.find_abandoned_entry(content_hash, locks, is_exclusive=is_retry) or find_old_entry(
            self._state_directory, self._genesis, sender, call.action, locks, is_exclusive=is_retry
        )
        if is_retry:
            if not entry:
                raise AmbiguousRetryError()
            return entry
        if not entry:
            return self._journal.create_entry(content_hash, self._pool.get_recent_height(), locks)
        status = PaymentStatus("" if isinstance(entry, OldEntry) else entry.payment_id.hex(), "unknown")
        with suppress(RequestError, UnresolvedError):
            if isinstance(entry, OldEntry):
                status = look_up_old_entry(self._pool, entry)
            else:
                _, [status] = look_up_payments(self._pool, self.address, [entry.payment_id], entry.from_height)
        raise (AlreadyPaidError if status.is_final else AbandonedPaymentError)(status, entry.path)

    def _run_entry(
        self, call: PaymentCall, entry: JournalEntry, is_retry: bool, on_status: PaymentStatusCallback | None
    ) -> PaymentStatus:
        call.assign_id(entry.payment_id)
        call.from_height = entry.from_height
        try:
            # The random id needs no earlier history, but its row does. Only if no node has that, the call omits it.
            if call.row:
                fallback_call = copy(call)
                call.from_height = self._from_height and min(self._from_height, entry.from_height)
                self._engine.run_calls([call], on_status)
                if call.attempt or call.last_refusal or len(call.failed_nodes) < len(self._pool.nodes):
                    return call.get_outcome()
                call = fallback_call
            return self._engine.run_call(call, on_status)
        except PaidRowError:
            _remove_entry(entry.path)
            raise
        except UnresolvedError as error:
            if is_retry or call.attempt:
                raise
            _remove_entry(entry.path)
            raise RequestError(f"nothing was sent: {error.__cause__ or error}") from error

    def _resume_old_entry(
        self, call: PaymentCall, entry: OldEntry, timeout: float, on_status: PaymentStatusCallback | None
    ) -> PaymentStatus:
        max_risk = call.max_risk
        with limit_call(timeout) as get_remaining_time:
            status = look_up_old_entry(self._pool, entry)
            # Without its block, a settlement has no risk to report.
            if status.is_final and (status.risk or max_risk < 1):
                [outcome] = self._client.wait_for_outcomes([status.id], timeout=get_remaining_time(), max_risk=max_risk)
                return status._replace(risk=outcome.risk)
            if status.is_outcome and status.reason != "guard_conflict":
                return status
            if not entry.can_settle:
                return self._run_entry(
                    call, JournalEntry(entry.path, entry.payment_id, entry.from_height), True, on_status
                )
            # The id does not depend on the signature, and the key that has signed may have been replaced.
            transaction = approve_body(self._genesis, self._key, entry.body.encoding)
            is_own_lane = transaction.lane == self.lane
            signer = (
                self._signer if is_own_lane else LaneSigner(self._pool, self._key, transaction.lane, self._validity)
            )
            return convert_status(signer.settle_transactions([transaction], get_remaining_time(), max_risk, None)[0])


def _remove_entry(path: Path) -> None:
    """An entry that stays refuses an identical call, which is better than hiding an outcome."""
    with suppress(OSError):
        path.unlink()


def _require_success(outcome: PaymentStatus) -> PaymentStatus:
    if not (outcome.is_final or outcome.is_queued):
        raise (RejectedError if outcome.position else PermanentRefusalError)(outcome)
    return outcome
