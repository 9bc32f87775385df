"""Signs plain transactions for one lane of one account, and keeps that lane free of gaps."""

import math
import secrets
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import chain, islice, takewhile

from ._encoding import MAX_U64
from ._fork import register_fork_handler
from ._lanes import compute_expiry_height, get_lane_state
from ._nodes import NodePool
from ._operations import NOOP_TAG
from ._settlement import MAX_BATCH_LENGTH, Settlement, StatusCallback
from .errors import InvalidInputError, RequestError
from .keys import SecretKey
from .status import TransactionStatus
from .transaction import Transaction, sign_transaction

# The largest number of missing sequence numbers that a signer fills. Each costs one fee.
MAX_GAP_LENGTH = 1 << 16
GAP_CHECK_INTERVAL = 2.0
EXPIRY_CACHE_DURATION = 5.0


class LaneSigner:
    """Continues `lane` after every transaction that the reachable nodes know at its first signature. Thread-safe."""

    def __init__(self, pool: NodePool, key: SecretKey, lane: int, validity: float) -> None:
        self._pool, self._key, self._lane, self._validity = pool, key, lane, validity
        self._next_sequence, self._has_read_lane = 0, False
        # The sequence numbers of each running settlement, which resends those itself.
        self._active_sequences: dict[object, list[int]] = {}
        self._expiry_height, self._expiry_time, self._gap_check_time = 0, -math.inf, -math.inf
        self._reset_lock()
        register_fork_handler(self, LaneSigner._reset_lock)

    def _reset_lock(self) -> None:
        self._lock = threading.Lock()

    def sign_transactions(self, operation_lists: list[list[bytes]]) -> list[Transaction]:
        """After an exception, no sequence number is used."""
        first_sequence, expiry_height = self._read_lane(), self._get_expiry_height()
        with self._lock:
            first_sequence = max(first_sequence, self._next_sequence)
            transactions = [
                self._sign_operations(sequence, expiry_height, operations, secrets.randbits(64))
                for sequence, operations in enumerate(operation_lists, first_sequence)
            ]
            self._next_sequence, self._has_read_lane = first_sequence + len(transactions), True
        return transactions

    def settle_transactions(
        self, transactions: list[Transaction], timeout: float, max_risk: float, on_status: StatusCallback | None
    ) -> list[TransactionStatus]:
        ids = [transaction.id for transaction in transactions]
        settlement = Settlement(self._pool, ids, transactions, timeout, max_risk, on_status)
        with self._register_sequences(transactions):
            return settlement.wait_for_outcomes(self._fill_gaps)

    def _read_lane(self) -> int:
        """Returns a lower bound of the next sequence number."""
        if self._has_read_lane:
            return 0
        next_sequence, gaps = get_lane_state(self._pool, self._key.address, self._lane)
        if (gap_length := sum(gap.stop - gap.start for gap in gaps)) > MAX_GAP_LENGTH:
            raise InvalidInputError(
                f"lane {self._lane} lacks {gap_length} sequence numbers, the limit is {MAX_GAP_LENGTH}"
            )
        return next_sequence

    @contextmanager
    def _register_sequences(self, transactions: list[Transaction]) -> Iterator[None]:
        """Keeps the gap filler from cancelling `transactions`."""
        token, own_lane = object(), (self._key.account_key, self._lane, False)
        sequences = [
            entry.sequence for entry in transactions if (entry.sender_key, entry.lane, entry.is_batch) == own_lane
        ]
        with self._lock:
            # Transactions that were restored after a restart may be unknown to every node.
            self._next_sequence = max(self._next_sequence, max(sequences, default=-1) + 1)
            self._active_sequences[token] = sequences
        try:
            yield
        finally:
            with self._lock:
                del self._active_sequences[token]

    def _fill_gaps(self) -> None:
        with self._lock:
            if time.monotonic() - self._gap_check_time < GAP_CHECK_INTERVAL:
                return
            self._gap_check_time = time.monotonic()
        # The calling settlement reports failures of the same nodes.
        with suppress(RequestError):
            _, gaps = get_lane_state(self._pool, self._key.address, self._lane)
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
        self, sequence: int, expiry_height: int, operations: Sequence[bytes], nonce: int | None = None
    ) -> Transaction:
        genesis, fee = self._pool.genesis, self._pool.plain_fee
        return sign_transaction(genesis, self._key, self._lane, sequence, expiry_height, operations, nonce, fee)
