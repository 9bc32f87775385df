"""Settles one payment in a lane that all of the sender's processes share. See journal/idempotency-keys.md.

A process signs sequence number `s` only after it has read the earlier ones, and the ledger accepts one transaction per
sequence number. Each transaction is therefore a compare-and-swap on its lane.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto

from ._attempt import PaymentTerms, decode_attempt, list_terms
from ._encoding import Json
from ._history import scan_lane
from ._nodes import NodePool
from .errors import InvalidInputError, RequestError
from .transaction import Transaction

POLL_INTERVAL = 0.2


class Action(Enum):
    # The sender has replaced the last transaction with one that pays nothing.
    REPORT_CANCELLATION = auto()
    # Another pending payment has the same reference, which therefore identifies neither.
    USE_WALLET_LANE = auto()


# A transaction to send, or the id of the transaction that has decided the payment.
NextStep = Transaction | str | Action


class NonceIndex:
    """The nonces of one sender's settled transactions. Threads may share it, since entries are only added."""

    def __init__(self, pool: NodePool, address: str, from_height: int) -> None:
        self._pool, self._address, self._from_height = pool, address, from_height
        self._next_sequences: dict[int, int] = {}
        self._sequences: dict[tuple[int, int], int] = {}

    def find_nonce(self, lane: int, nonce: int, end_sequence: int) -> int | None:
        """Returns the sequence number of the settled transaction with `nonce`, after reading up to `end_sequence`."""
        sequences = range(self._next_sequences.get(lane, 0), end_sequence)
        for event in scan_lane(self._pool, self._address, lane, sequences, self._from_height):
            if event["nonce"] is not None and event["status"] == "final":
                self._sequences[lane, int(event["nonce"])] = event["sequence"]
        self._next_sequences[lane] = max(sequences.start, end_sequence)
        return self._sequences.get((lane, nonce))


@dataclass
class LaneCursor:
    """How far one payment has read its lane."""

    pool: NodePool
    address: str
    terms: PaymentTerms
    lane: int
    nonce: int
    # Set only for a payment with an idempotency key.
    nonce_index: NonceIndex | None = None
    next_sequence: int | None = None

    def find_next_step(
        self, replaced: Transaction | None, sign_sequence: Callable[[int], Transaction], deadline: float
    ) -> NextStep:
        """Waits while an unrelated transaction is pending, so as not to displace it.

        `replaced` is the payment's last transaction, which has lost its sequence number.
        """
        stall_time = time.monotonic() + self.pool.failover_timeout
        while True:
            try:
                if step := self._inspect_lane(replaced, sign_sequence, time.monotonic() > stall_time):
                    return step
                raise RequestError(f"the timeout has passed while another transaction was pending in lane {self.lane}")
            except RequestError as error:
                if not error.is_retryable or error.code == "halted" or time.monotonic() >= deadline:
                    raise
            time.sleep(POLL_INTERVAL)

    def _inspect_lane(
        self, replaced: Transaction | None, sign_sequence: Callable[[int], Transaction], is_stalled: bool
    ) -> NextStep | None:
        heads = self.pool.fetch_from_all(f"accounts/{self.address}/lanes/{self.lane}/head")
        sequence: int = max(head["next_sequence"] for head in heads)
        if self.next_sequence is None:
            self.next_sequence = replaced.sequence if replaced else sequence
        sequence = max(sequence, self.next_sequence, replaced.sequence + 1 if replaced else 0)

        sequences = range(self.next_sequence, sequence)
        if self.nonce_index and (settled := self.nonce_index.find_nonce(self.lane, self.nonce, sequence)) is not None:
            sequences = range(settled, settled + 1)
        for event in reversed(list(scan_lane(self.pool, self.address, self.lane, sequences, 0))):
            if self._is_decided_by(event):
                return str(event["id"])
            if not event["transfers"] and replaced and replaced.sequence == event["sequence"]:
                return Action.REPORT_CANCELLATION
        self.next_sequence = sequence

        pending = {text for head in heads if head["next_sequence"] == sequence for text in head["pending_transactions"]}
        for transaction, terms in (decode_attempt(text, self.pool.genesis) for text in pending):
            if transaction.nonce == self.nonce:
                self._check_terms(terms, transaction.id)
                return transaction
            has_same_reference = [(other.key, other.asset) for other in terms] == [(self.terms.key, self.terms.asset)]
            if has_same_reference and transaction.nonce is not None and not (self.nonce_index or replaced):
                return Action.USE_WALLET_LANE
        return sign_sequence(sequence) if is_stalled or not pending else None

    def _is_decided_by(self, event: Json) -> bool:
        """Returns whether `event` is an attempt of this payment, or a concurrent bulk payment of the same transfer."""
        terms, is_final = list_terms(event["transfers"]), event["status"] == "final"
        if event["nonce"] is None:
            return is_final and self.terms in terms and not self.nonce_index
        if int(event["nonce"]) == self.nonce and is_final:
            self._check_terms(terms, event["id"])
        return int(event["nonce"]) == self.nonce and self.terms in terms

    def _check_terms(self, terms: list[PaymentTerms], transaction_id: str) -> None:
        if self.terms not in terms:
            raise InvalidInputError(f"the idempotency key belongs to a different payment, transaction {transaction_id}")
