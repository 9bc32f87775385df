"""Settles one payment in a lane that all of the sender's processes share. See journal/idempotency-keys.md.

A process signs sequence number `s` only after it has read the final ones below it, and links to the pending ones. The
ledger accepts one transaction per sequence number. Each transaction is therefore a compare-and-swap on its lane.
"""

import time
from dataclasses import dataclass, field
from typing import NamedTuple

from ._attempt import PaymentTerms, decode_attempt, list_terms
from ._guard import FIRST_LINK, LINK_AFTER_TAG, NO_LINK, Guard, encode_link
from ._history import scan_history, scan_lane
from ._lane_index import LaneIndex, hash_row
from ._nodes import RETRY_DEADLINE, NodePool
from ._payment_key import (
    SHARED_LANES,
    compute_lock,
    list_legacy_lanes,
    list_locks,
    list_reference_lanes,
    list_row_lanes,
)
from .errors import InvalidInputError, RequestError
from .genesis import Genesis
from .transaction import Transaction, Transfer

POLL_INTERVAL = 0.2
MAX_HEAD_LENGTH = 16


class ReferenceReuseError(InvalidInputError):
    """No transaction of the payment can settle after the row."""

    def __init__(self, transaction_id: str) -> None:
        super().__init__(
            f"a row of `nilvara pay` has paid this recipient, asset and reference in transaction {transaction_id}; "
            "use a new reference for an additional payment"
        )
        self.transaction_id = transaction_id


class LaneHead(NamedTuple):
    final_height: int
    next_sequence: int
    pending_encodings: set[str]


class NewAttempt(NamedTuple):
    lane: int
    sequence: int
    nonce: int
    guard: Guard


# A transaction to sign, one to resend, or the id of the one that has decided the payment.
NextStep = NewAttempt | Transaction | str


def fetch_lane_head(pool: NodePool, address: str, lane: int) -> LaneHead:
    """Merges the answers of the nodes that have the highest `next_sequence`."""
    heads = pool.fetch_from_all(f"accounts/{address}/lanes/{lane}/head")
    sequence, final_height = max((head["next_sequence"], head["final_height"]) for head in heads)
    pending = {text for head in heads if head["next_sequence"] == sequence for text in head["pending_transactions"]}
    return LaneHead(final_height, sequence, pending)


def is_lane_unavailable(pool: NodePool, address: str, lane: int) -> bool:
    """Returns whether no transaction can ever open `lane`. A full pool and used cells stay so."""
    path = f"accounts/{address}"
    prices, account, head = pool.fetch_in_order(["prices", path, f"{path}/lanes/{lane}/head"])
    needs_pool = account.get("guaranteed_cell_count") == 0 if lane in SHARED_LANES else account["should_reuse_lanes"]
    return lane != 0 and prices["sender_cells"]["reserve"] is None and needs_pool and not head["next_sequence"]


def read_link(transaction: Transaction, genesis: Genesis) -> bytes:
    guard = transaction.read_guard(genesis)
    return guard.link if guard else NO_LINK


def find_concurrent_row(
    pool: NodePool, sender: str, transfer: Transfer, read_height: int, to_height: int
) -> str | None:
    """Returns the transaction of a bulk payment that has paid `transfer` above `read_height`."""
    terms = PaymentTerms.from_transfer(transfer, pool.genesis)
    locks = [compute_lock(lane, is_exclusive=True) for lane in list_reference_lanes(transfer)]
    for event in scan_history(pool, sender, read_height + 1, to_height, locks):
        for row in list_terms(event["transfers"]) if event["status"] == "final" else []:
            if row == terms:
                return str(event["id"])
            if (row.key, row.asset) == (terms.key, terms.asset):
                raise ReferenceReuseError(event["id"])
    return None


@dataclass
class LaneCursor:
    """How far one payment has read its lane."""

    lane_index: LaneIndex
    transfer: Transfer
    lane: int
    nonce: int
    # Of the first transaction of a payment without an idempotency key.
    first_read_height: int | None = None
    next_sequence: int | None = None
    # A node below this final height lacks the outcome of the payment's last transaction.
    min_height: int = 0
    # The transactions that this call has signed, and the guard's `read_height` in the first one that it has sent.
    signed_ids: set[str] = field(default_factory=set)
    signed_read_height: int | None = None

    @property
    def has_key(self) -> bool:
        return self.first_read_height is None

    def __post_init__(self) -> None:
        self._pool, self._address = self.lane_index.pool, self.lane_index.address
        self._cancellation_id: str | None = None
        self._terms = PaymentTerms.from_transfer(self.transfer, self._pool.genesis)

    def find_next_step(self, previous: Transaction | None, deadline: float) -> NextStep:
        """Waits while a transaction is pending that cannot be linked to, so as not to displace it.

        `previous` is the payment's last transaction.
        """
        stall_time = time.monotonic() + self._pool.failover_timeout
        while True:
            token = RETRY_DEADLINE.set(deadline)
            try:
                if step := self._inspect_lane(previous, time.monotonic() > stall_time):
                    return step
                raise RequestError(
                    f"the timeout has passed while another transaction was pending in lane {self.lane}, "
                    "or no node had its current state"
                )
            except RequestError as error:
                if not error.is_retryable or error.code == "halted" or time.monotonic() >= deadline:
                    raise
            finally:
                RETRY_DEADLINE.reset(token)
            time.sleep(POLL_INTERVAL)

    def _inspect_lane(self, previous: Transaction | None, is_stalled: bool) -> NextStep | None:
        head = fetch_lane_head(self._pool, self._address, self.lane)
        if head.final_height < self.min_height:
            return None
        self.min_height = read_height = head.final_height
        # A repetition would not find a payment that settles below `from_height`.
        if self.has_key and (from_height := self.lane_index.from_height) > read_height + 1:
            message = f"nothing was sent, because from_height is {from_height}, expected at most {read_height + 1}"
            raise RequestError(message, is_retryable=False)
        decisive_id, is_paid = self._find_decision(previous, head.next_sequence)
        if is_paid:
            return decisive_id
        if decisive_id and self.first_read_height is not None:
            # The row that has rejected the first transaction may have made the payment.
            return self._find_concurrent_row(self.first_read_height, read_height) or decisive_id
        pending = []
        for transaction, terms in (decode_attempt(text, self._pool.genesis) for text in head.pending_encodings):
            if transaction.nonce == self.nonce:
                self._check_terms(terms, transaction.id)
                if self.signed_read_height is None and (guard := transaction.read_guard(self._pool.genesis)):
                    self.signed_read_height = guard.read_height
                return transaction
            pending.append(transaction)
        if decisive_id:
            # A later call may have paid the key after this rejection or cancellation.
            if not self._is_lane_current(head.next_sequence):
                return None
            if decisive_id == self._cancellation_id:
                raise InvalidInputError(
                    f"nothing was sent, because transaction {decisive_id} may have cancelled this idempotency key's "
                    "payment during the call; a repetition is a new attempt"
                )
            return decisive_id
        pending.sort(key=lambda transaction: transaction.sequence)
        sequence, link = head.next_sequence, FIRST_LINK
        if pending and self.first_read_height is None and self._can_extend_chain(pending):
            sequence, link = pending[-1].sequence + 1, encode_link(pending[-1].id)
        elif pending and not is_stalled:
            return None
        if self.first_read_height is not None:
            if transaction_id := self._find_concurrent_row(self.first_read_height, read_height):
                return transaction_id
            rejected = previous if previous and previous.lane != self.lane and sequence == 0 else None
            if rejected and is_lane_unavailable(self._pool, self._address, self.lane):
                return rejected.id
        elif self.transfer.reference:
            read_height = min(read_height, self._check_rows())
            # A row with another idempotency key is in that key's lane, so only its lock locates it.
            if self.signed_read_height is not None or (self.lane, self.nonce) in self.lane_index.guard_conflicts:
                checked_height = self.signed_read_height or self.lane_index.from_height - 1
                if transaction_id := self._find_concurrent_row(checked_height, read_height):
                    raise ReferenceReuseError(transaction_id)
        if self.signed_read_height is None:
            self.signed_read_height = read_height
        return NewAttempt(self.lane, sequence, self.nonce, Guard(read_height, list_locks([self.transfer]), link))

    def _is_lane_current(self, next_sequence: int) -> bool:
        """Returns whether the lane ends at `next_sequence` on a node whose finality advances."""
        accounts = self._pool.fetch_from_all(f"accounts/{self._address}")
        views = (view for account in accounts if account["withheld_reason"] is None for view in account["lanes"])
        return any((view["lane"], view["next_sequence"]) == (self.lane, next_sequence) for view in views)

    def _find_decision(self, previous: Transaction | None, end_sequence: int) -> tuple[str | None, bool]:
        """Returns the id that decides the payment below `end_sequence`, if any, and whether the payment was made."""
        is_keyed = self.has_key
        sequences = range(end_sequence if self.next_sequence is None else self.next_sequence, end_sequence)
        if is_keyed and (settled := self.lane_index.find_settled_event(self.lane, self.nonce, end_sequence)):
            events = [settled]
        else:
            events = list(scan_lane(self._pool, self._address, self.lane, sequences, (self.first_read_height or 0) + 1))
        for event in reversed(events):
            if event["nonce"] is not None and int(event["nonce"]) == self.nonce and event["reason"] != "guard_conflict":
                terms = list_terms(event["transfers"])
                if event["status"] == "final":
                    self._check_terms(terms, event["id"])
                    return str(event["id"]), True
                if self._terms in terms:
                    return str(event["id"]), False
            # A cancellation ends the payment. Without a key, an earlier call may have signed any of these slots.
            slot = (self.lane, event["sequence"])
            if previous and not event["transfers"] and (not is_keyed or (previous.lane, previous.sequence) == slot):
                return previous.id, False
            # With a key, a cancellation (nonce 0) may name an earlier call's transaction that no node holds.
            if not previous and not event["transfers"] and event["nonce"] == "0":
                self._cancellation_id = str(event["id"])
                return self._cancellation_id, False
        self.next_sequence = end_sequence
        return None, False

    def _can_extend_chain(self, pending: list[Transaction]) -> bool:
        """Returns whether `pending` is complete, no link in it has failed, and each depends on all earlier ones."""
        links = [read_link(transaction, self._pool.genesis) for transaction in pending]
        expected_links = [FIRST_LINK, *(encode_link(transaction.id) for transaction in pending[:-1])]
        if links[0].startswith(LINK_AFTER_TAG):
            for event in scan_lane(self._pool, self._address, self.lane, range(pending[0].sequence)[-1:], 0):
                if event["status"] == "final":
                    expected_links[0] = encode_link(event["id"])
        return links == expected_links and len(pending) < MAX_HEAD_LENGTH

    def _find_concurrent_row(self, read_height: int, to_height: int) -> str | None:
        return find_concurrent_row(self._pool, self._address, self.transfer, read_height, to_height)

    def _check_rows(self) -> int:
        """Fails if a row without an idempotency key has paid the reference. Returns the height of that check."""
        heads = {lane: fetch_lane_head(self._pool, self._address, lane) for lane in list_row_lanes(self.transfer)}
        end_sequences = {
            lane: self.lane_index.fetch_initial_sequence(lane) for lane in list_legacy_lanes(self.transfer)
        }
        end_sequences |= {lane: head.next_sequence for lane, head in heads.items()}
        for lane, end_sequence in end_sequences.items():
            if event := self.lane_index.find_settled_event(lane, hash_row(self._terms), end_sequence):
                raise ReferenceReuseError(event["id"])
        return min(head.final_height for head in heads.values())

    def _check_terms(self, terms: list[PaymentTerms], transaction_id: str) -> None:
        if self._terms not in terms:
            raise InvalidInputError(f"the idempotency key belongs to a different payment, transaction {transaction_id}")
