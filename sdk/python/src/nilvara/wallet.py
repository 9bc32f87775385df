"""Signs for one lane of one account, and keeps that lane free of gaps."""

import math
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from itertools import chain, islice, takewhile

from ._attempt import PaymentTerms
from ._encoding import MAX_U64
from ._fork import register_fork_handler
from ._guard import LINK_AFTER_TAG
from ._history import is_slot_pruned
from ._journal import JournalEntry, PaymentJournal
from ._lane_index import LaneIndex
from ._lanes import compute_expiry_height, get_lane_state, merge_lane_views
from ._operations import NOOP_TAG
from ._payment_key import SHARED_LANES, hash_idempotency_key, list_guard_operations
from ._settlement import (
    DEFAULT_TIMEOUT,
    MAX_BATCH_LENGTH,
    MIN_PREPARATION_TIMEOUT,
    STATE_ERROR_CODES,
    Settlement,
    StatusCallback,
    check_max_risk,
)
from ._shared_lane import LaneCursor, NewAttempt, ReferenceReuseError, fetch_lane_head, is_lane_unavailable, read_link
from .account import Account
from .client import Client
from .errors import (
    AlreadyPaidError,
    InvalidInputError,
    PermanentRefusalError,
    RejectedError,
    RequestError,
    UnresolvedError,
    verify_condition,
)
from .exchange import Offer, check_offer_network
from .genesis import Amount
from .keys import SecretKey
from .status import TransactionStatus
from .transaction import Transaction, Transfer, check_operation_count, renew_signature, sign_transaction

# Higher lanes are reserved for payments whose identity selects their lane, and for exchanges.
WALLET_LANES = range(SHARED_LANES.start)
# The largest number of missing sequence numbers that a wallet fills. Each costs one fee.
MAX_GAP_LENGTH = 1 << 16
GAP_CHECK_INTERVAL = 2.0
EXPIRY_CACHE_DURATION = 5.0


class Wallet:
    """Continues `lane` after every transaction that the reachable nodes know, final or pending.

    Threads may share a wallet, but only one wallet at a time may use a lane. A signed transaction can settle for
    `validity` seconds. `state_directory` holds the journal of `send_transfer`. `from_height` ignores the history
    below it, as a pruned node requires, and that of any replaced network; an idempotency key from there pays again.
    It is at most the final height plus 1, and has no effect on the journal.
    """

    def __init__(
        self,
        client: Client,
        key: SecretKey,
        lane: int = 0,
        *,
        validity: float = 3600.0,
        state_directory: str | os.PathLike[str] | None = None,
        from_height: int | None = None,
    ) -> None:
        if lane not in WALLET_LANES:
            raise InvalidInputError(f"lane is {lane!r}, expected 0 to {WALLET_LANES[-1]}")
        self.address, self.lane = key.address, lane
        self._pool, self._genesis, self._key, self._validity = client.pool, client.genesis, key, validity
        self._next_sequence, gaps = get_lane_state(self._pool, key.address, lane)
        if (gap_length := sum(gap.stop - gap.start for gap in gaps)) > MAX_GAP_LENGTH:
            raise InvalidInputError(f"lane {lane} lacks {gap_length} sequence numbers, the limit is {MAX_GAP_LENGTH}")
        self._account = Account(client, key.address)
        self._reset_lock()
        register_fork_handler(self, Wallet._reset_lock)
        # The sequence numbers of each running settlement, which resends those itself.
        self._active_sequences: dict[object, list[int]] = {}
        self._expiry_height, self._expiry_time, self._gap_check_time = 0, -math.inf, -math.inf
        self._journal = PaymentJournal(state_directory, self._genesis)
        self._lane_index = LaneIndex(self._pool, self.address, from_height or 1)
        self._needs_predecessor = from_height is None and self._genesis.is_successor

    def _reset_lock(self) -> None:
        self._lock = threading.Lock()

    def send_transfer(
        self,
        transfer: Transfer,
        *,
        idempotency_key: str | None = None,
        is_retry: bool = False,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
        on_status: StatusCallback | None = None,
    ) -> TransactionStatus:
        """Returns once `transfer` is final, or raises `RejectedError`, `PermanentRefusalError` or `UnresolvedError`.

        Calls with one `idempotency_key` pay at most once in total, in any processes and through any nodes. Without a
        key, the call resumes an identical payment of this machine that ended without an outcome, by an exception or a
        crash. If that one is final already, the call can also be a further payment, so without `is_retry` it raises
        `AlreadyPaidError`. With `is_retry`, it also joins an identical call that still runs.
        """
        check_max_risk(max_risk)
        transfer.to_operation(self._genesis)
        terms, deadline = PaymentTerms.from_transfer(transfer, self._genesis), time.monotonic() + timeout
        if self._needs_predecessor and idempotency_key:
            raise InvalidInputError(
                "this network has replaced another, on which the payment may have been made; check that, and set "
                "from_height to 1 to ignore the replaced network"
            )
        settle_payment = partial(self._settle_payment, transfer, deadline, max_risk)
        if idempotency_key is not None:
            cursor = LaneCursor(self._lane_index, transfer, *hash_idempotency_key(idempotency_key))
            outcome = settle_payment(on_status, cursor)
        else:
            if self._genesis.is_successor and (
                path := self._journal.find_foreign_entry(self._key.account_key, terms, transfer.reference, is_retry)
            ):
                cause = "this network has replaced another, on which the payment may have been made; look it up there"
                raise UnresolvedError(f"{cause}. To pay it on this network, delete {path}", [], [])
            entry = None
            try:
                with self._journal.claim_entry(self._key.account_key, terms, transfer.reference, is_retry) as entry:
                    start_height, transaction = 0, entry.transaction
                    if entry.is_reported and not is_retry:
                        start_height = MAX_U64
                    elif entry.transaction and not is_retry:
                        with _mark_unresolved(entry.transaction):
                            start_height = fetch_lane_head(self._pool, self.address, self.lane).final_height
                    check_status = partial(self._check_entry_status, entry, on_status)
                    save_transaction = partial(self._journal.save_transaction, entry)
                    try:
                        outcome = settle_payment(check_status, None, transaction, save_transaction)
                    except (ReferenceReuseError, PermanentRefusalError):
                        self._journal.remove_entry(entry)
                        raise
                    if outcome.is_final and outcome.position and outcome.position.height <= start_height:
                        raise AlreadyPaidError(outcome)
                    self._journal.remove_entry(entry)
                if outcome.is_final:
                    return outcome
            except BaseException as error:
                # A signal handler can raise at any point up to the return.
                if entry and not isinstance(error, (ReferenceReuseError, PermanentRefusalError)):
                    self._journal.restore_entry(entry)
                raise
        if not outcome.is_final:
            raise RejectedError(outcome)
        return outcome

    def _check_entry_status(
        self, entry: JournalEntry, on_status: StatusCallback | None, status: TransactionStatus
    ) -> None:
        """Passes `status` to `on_status`, and raises `UnresolvedError` if no node can ever report the outcome."""
        if on_status:
            on_status(status)
        if not (status.reason == "history_unavailable" and (saved := entry.transaction) and entry.is_resumed):
            return
        if is_slot_pruned(self._pool, self.address, saved.lane, saved.sequence):
            message = (
                f"the outcome of the payment is unknown: no node stores the block that decided transaction {saved.id}. "
                "Retry with a node that does, or look the payment up in your statements and then delete "
                f"{entry.path} so that an identical call is a new payment"
            )
            raise UnresolvedError(message, [status], [saved])

    def sign_transfers(self, transfers: Iterable[Transfer], transfers_per_transaction: int = 1) -> list[Transaction]:
        """Signs `transfers` in order, and sends nothing. After an exception, no sequence number is used.

        The 1 to 256 transfers of one transaction settle together or not at all. One with references is rejected with
        `guard_conflict` if a bulk payment that may contain one of them settles first.
        """
        check_operation_count("transfers_per_transaction", transfers_per_transaction)
        return self._sign_transfers(list(transfers), transfers_per_transaction, math.inf)

    def _sign_transfers(
        self, transfers: list[Transfer], transfers_per_transaction: int, deadline: float
    ) -> list[Transaction]:
        operations: list[bytes] = []
        for transfer in transfers:
            try:
                operations.append(transfer.to_operation(self._genesis))
            except (InvalidInputError, TypeError) as error:
                raise type(error)(f"transfers[{len(operations)}]: {error}") from None
        has_reference = any(transfer.reference for transfer in transfers)
        read_height = fetch_lane_head(self._pool, self.address, self.lane).final_height if has_reference else 0
        batches = []
        for start in range(0, len(operations), transfers_per_transaction):
            indexes = slice(start, start + transfers_per_transaction)
            batches.append(operations[indexes] + list_guard_operations(transfers[indexes], read_height))
        expiry_height = self._get_expiry_height()
        _check_deadline(deadline)
        with self._lock:
            transactions = [
                self._sign_operations(sequence, expiry_height, batch, secrets.randbits(64))
                for sequence, batch in enumerate(batches, self._next_sequence)
            ]
            self._next_sequence += len(transactions)
        return transactions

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
        transactions = list(transactions)
        outcomes = self._settle_with_gap_filling(transactions, timeout, max_risk, on_status)
        resolved = {
            (signed.sender_key, signed.nonce)
            for signed, outcome in zip(transactions, outcomes, strict=True)
            if not _may_continue(signed, outcome)
        }
        # A journal that cannot be read has no entry that a later payment could resume.
        with suppress(OSError):
            self._journal.remove_resolved_entries(lambda saved: (saved.sender_key, saved.nonce) in resolved)
        return outcomes

    def _settle_with_gap_filling(
        self, transactions: list[Transaction], timeout: float, max_risk: float, on_status: StatusCallback | None
    ) -> list[TransactionStatus]:
        ids = [transaction.id for transaction in transactions]
        settlement = Settlement(self._pool, ids, transactions, timeout, max_risk, on_status)
        with self._register_sequences(transactions):
            return settlement.wait_for_outcomes(self._fill_gaps)

    @contextmanager
    def _register_sequences(self, transactions: list[Transaction]) -> Iterator[None]:
        """Keeps the gap filler from cancelling `transactions`."""
        token, own_lane = object(), (self._key.account_key, self.lane)
        sequences = [signed.sequence for signed in transactions if (signed.sender_key, signed.lane) == own_lane]
        with self._lock:
            # Transactions that were restored after a restart may be unknown to every node.
            self._next_sequence = max(self._next_sequence, max(sequences, default=-1) + 1)
            self._active_sequences[token] = sequences
        try:
            yield
        finally:
            with self._lock:
                del self._active_sequences[token]

    def sign_offer(
        self,
        taker: str,
        *,
        pay: tuple[str, Amount],
        receive: tuple[str, Amount],
        reference: str = "",
        validity: float = 600.0,
    ) -> Offer:
        """Offers to swap `pay` for `receive`, each a currency code and an amount. Sends nothing, reserves no funds."""
        draft = self._account.prepare_offer(taker, pay=pay, receive=receive, reference=reference, validity=validity)
        offer = draft.add_signature(self._key).to_offer()
        if self._key.signer != self.address:
            return offer
        return replace(offer, maker_signature=self._key.sign_message(offer.compute_signing_hash()), maker_approvals={})

    def accept_offer(
        self,
        offer: Offer,
        *,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
        on_status: StatusCallback | None = None,
    ) -> TransactionStatus:
        """Settles both legs or neither, and ends like `send_transfer`. Accepting again returns the same outcome."""
        check_offer_network(offer, offer.genesis.network_id, self._genesis)
        offer = Offer.from_json(offer.to_json(), self._genesis)
        verify_condition(offer.taker.address == self.address, f"only {offer.taker.address} can accept the offer")
        lane, sequence, expiry_height = offer.taker_lane, offer.taker_sequence, offer.expiry_height
        self._check_acceptance(offer)
        transaction = sign_transaction(
            self._genesis, self._key, lane, sequence, expiry_height, [offer.to_operation()], None, offer.maker_approvals
        )
        return self._settle_transaction(transaction, timeout, max_risk, on_status)

    def _check_acceptance(self, offer: Offer) -> None:
        """An offer that was already accepted passes, so that it gets its outcome even after its expiry height."""

        def create_error(cause: str) -> UnresolvedError:
            status = TransactionStatus(offer.compute_transaction_id(), "unknown", "not_seen")
            message = f"the outcome of transaction {status.id} is unknown: {cause}. Accept the same offer again"
            return UnresolvedError(message, [status], [])

        try:
            statuses = self._pool.fetch_from_all("status")
            accounts = self._pool.fetch_from_all(f"accounts/{self.address}")
        except RequestError as error:
            raise create_error(str(error)) from error
        next_sequence, _ = merge_lane_views(accounts, offer.taker_lane)
        if offer.taker_sequence > next_sequence:
            raise create_error(f"taker_sequence is {offer.taker_sequence}, expected {next_sequence}")
        if offer.taker_sequence == next_sequence:
            final_height = max(account["height"] for account in accounts)
            cause = f"the offer expired at height {offer.expiry_height}; the final height is {final_height}"
            verify_condition(final_height < offer.expiry_height, cause)
            if any(status["tip_height"] >= offer.expiry_height for status in statuses):
                raise create_error(cause)

    def _settle_transaction(
        self, transaction: Transaction, timeout: float, max_risk: float, on_status: StatusCallback | None
    ) -> TransactionStatus:
        [outcome] = self.settle_transactions([transaction], timeout=timeout, max_risk=max_risk, on_status=on_status)
        if not outcome.is_final:
            raise RejectedError(outcome)
        return outcome

    def _settle_payment(
        self,
        transfer: Transfer,
        deadline: float,
        max_risk: float,
        on_status: StatusCallback | None,
        cursor: LaneCursor | None,
        transaction: Transaction | None = None,
        save_transaction: Callable[[Transaction], None] | None = None,
    ) -> TransactionStatus:
        """Signs again only in a shared lane, after the previous transaction has lost to an unrelated payment."""

        def may_continue(status: TransactionStatus) -> bool:
            if cursor and cursor.has_key:
                return status.status == "rejected"
            return transaction is not None and _may_continue(transaction, status)

        def report_status(status: TransactionStatus) -> None:
            if on_status and not may_continue(status):
                on_status(status)

        while True:
            preparation_deadline = max(deadline, time.monotonic() + MIN_PREPARATION_TIMEOUT)
            if cursor:
                with _mark_unresolved(transaction):
                    step = self._prepare_attempt(cursor, transaction, deadline)
                    if not isinstance(step, str):
                        _check_deadline(preparation_deadline)
            else:
                step = transaction or self._sign_transfers([transfer], 1, preparation_deadline)[0]
            timeout = deadline - time.monotonic()
            if isinstance(step, str):
                settlement = Settlement(self._pool, [step], [], timeout, max_risk, on_status, are_computed=True)
                return settlement.wait_for_outcomes()[0]
            transaction, node = renew_signature(self._genesis, self._key, step), self._pool.current_node
            # The predecessor of a link can be lost, and only another reading of the lane shows that gap.
            if read_link(transaction, self._genesis).startswith(LINK_AFTER_TAG):
                timeout = min(timeout, self._pool.failover_timeout)
            attempt_deadline = time.monotonic() + timeout
            try:
                # The gap filler must not cancel the transaction while it is being saved.
                with self._register_sequences([transaction]):
                    if save_transaction:
                        save_transaction(transaction)
                    [outcome] = self._settle_with_gap_filling([transaction], timeout, max_risk, report_status)
            except UnresolvedError as error:
                if not cursor and isinstance(error.__cause__, RequestError):
                    self._check_refusal(transaction, error.__cause__)
                if not attempt_deadline <= time.monotonic() < deadline:
                    raise
                self._pool.switch_node(node)
                continue
            guard, nonce = transaction.read_guard(self._genesis), transaction.nonce
            if not (guard and nonce is not None and outcome.position and may_continue(outcome)):
                return outcome
            # Every process that holds the rejected transaction derives the same lane.
            lane = SHARED_LANES[nonce % len(SHARED_LANES)]
            cursor = cursor or LaneCursor(self._lane_index, transfer, lane, nonce, guard.read_height, next_sequence=0)
            cursor.min_height = max(cursor.min_height, outcome.position.height)

    def _check_refusal(self, transaction: Transaction, refusal: RequestError) -> None:
        """Raises `PermanentRefusalError` if the final state shows that `transaction` never moves funds."""
        if refusal.code not in {"state_full", *STATE_ERROR_CODES}:
            return
        with suppress(RequestError):
            head = fetch_lane_head(self._pool, self.address, transaction.lane)
            if head.next_sequence <= transaction.sequence and (
                head.final_height >= transaction.expiry_height
                or is_lane_unavailable(self._pool, self.address, transaction.lane)
            ):
                raise PermanentRefusalError(transaction.id, refusal) from refusal

    def _prepare_attempt(self, cursor: LaneCursor, previous: Transaction | None, deadline: float) -> Transaction | str:
        """Returns the transaction to send, or the id of the one that has decided the payment."""
        step = cursor.find_next_step(previous, deadline)
        if not isinstance(step, NewAttempt):
            return step
        if previous and cursor.has_key and previous.id not in cursor.signed_ids:
            previous = None
        expiry_height = previous.expiry_height if previous else self._get_expiry_height()
        operations = [cursor.transfer.to_operation(self._genesis), step.guard.to_operation()]
        transaction = self._sign_operations(step.sequence, expiry_height, operations, step.nonce, step.lane)
        cursor.signed_ids.add(transaction.id)
        return transaction

    def _fill_gaps(self) -> None:
        with self._lock:
            if time.monotonic() - self._gap_check_time < GAP_CHECK_INTERVAL:
                return
            self._gap_check_time = time.monotonic()
        # The calling settlement reports failures of the same nodes.
        with suppress(RequestError):
            _, gaps = get_lane_state(self._pool, self.address, self.lane)
            with self._lock:
                active, next_sequence = set(chain(*self._active_sequences.values())), self._next_sequence
            missing = takewhile(lambda sequence: sequence < next_sequence, chain(*gaps))
            abandoned = islice((sequence for sequence in missing if sequence not in active), MAX_BATCH_LENGTH)
            # A no-op has no expiry and no nonce, so every attempt to fill one sequence number has the same id.
            if noops := [self._sign_operations(sequence, MAX_U64, [NOOP_TAG]).encoding for sequence in abandoned]:
                self._pool.current_node.fetch_json("transactions", body=b"".join(noops), timeout=GAP_CHECK_INTERVAL)

    def _get_expiry_height(self) -> int:
        # The request runs without the lock, so that an unresponsive node does not make calls queue.
        if time.monotonic() - self._expiry_time > min(EXPIRY_CACHE_DURATION, self._validity / 10):
            self._expiry_height = compute_expiry_height(self._pool, self._validity)
            self._expiry_time = time.monotonic()
        return self._expiry_height

    def _sign_operations(
        self,
        sequence: int,
        expiry_height: int,
        operations: Sequence[bytes],
        nonce: int | None = None,
        lane: int | None = None,
    ) -> Transaction:
        lane = self.lane if lane is None else lane
        return sign_transaction(self._genesis, self._key, lane, sequence, expiry_height, operations, nonce)


def _check_deadline(deadline: float) -> None:
    if time.monotonic() > deadline:
        raise RequestError("the timeout has passed while the call waited for a node")


def _may_continue(transaction: Transaction, status: TransactionStatus) -> bool:
    """Returns whether the payment of `transaction` continues with another transaction after `status`."""
    return status.reason == "guard_conflict" or (status.reason == "conflict" and transaction.lane in SHARED_LANES)


@contextmanager
def _mark_unresolved(transaction: Transaction | None) -> Iterator[None]:
    """Converts a failed request of a payment that an earlier transaction may have made."""
    try:
        yield
    except RequestError as error:
        signed = [transaction] if transaction else []
        statuses = [TransactionStatus(attempt.id, "unknown", "not_seen") for attempt in signed]
        message = f"the outcome of the payment is unknown: {error}. Repeat the call"
        raise UnresolvedError(message, statuses, signed) from error
