"""What a wallet remembers of the shared lanes that it has read."""

from ._attempt import PaymentTerms, list_terms
from ._encoding import Json
from ._history import scan_lane
from ._lanes import fetch_account
from ._nodes import NodePool


def hash_row(terms: PaymentTerms) -> int:
    """Returns the index key of a row without an idempotency key. It is negative, unlike a nonce."""
    return ~abs(hash((terms.key, terms.asset)))


class LaneIndex:
    """The nonces and rows of one sender's settled transactions. Threads may share it, since entries are only added."""

    def __init__(self, pool: NodePool, address: str, from_height: int) -> None:
        self.pool, self.address, self.from_height = pool, address, from_height
        self._next_sequences: dict[int, int] = {}
        self._sequences: dict[int, dict[int, int]] = {}
        # The lane and nonce of each transaction read so far that its guard has rejected.
        self.guard_conflicts: set[tuple[int, int]] = set()
        self._initial_sequences: dict[int, int] | None = None

    def fetch_initial_sequence(self, lane: int) -> int:
        """Returns the end of `lane` as of this method's first call. Every row of an earlier release is below it."""
        if self._initial_sequences is None:
            views = fetch_account(self.pool, self.address)["lanes"]
            self._initial_sequences = {view["lane"]: view["next_sequence"] for view in views}
        return self._initial_sequences.get(lane, 0)

    def find_settled_event(self, lane: int, key: int, end_sequence: int) -> Json | None:
        """Returns the settled transaction with the nonce or row `key`, after reading `lane` up to `end_sequence`."""
        unread, sequences = range(self._next_sequences.get(lane, 0), end_sequence), self._sequences.setdefault(lane, {})
        for event in scan_lane(self.pool, self.address, lane, unread, self.from_height):
            if event["status"] == "final":
                keys = (
                    map(hash_row, list_terms(event["transfers"])) if event["nonce"] is None else [int(event["nonce"])]
                )
                sequences.update(dict.fromkeys(keys, int(event["sequence"])))
            elif event["reason"] == "guard_conflict" and event["nonce"] is not None:
                self.guard_conflicts.add((lane, int(event["nonce"])))
        self._next_sequences[lane] = max(unread.start, end_sequence)
        if (sequence := sequences.get(key)) is None:
            return None
        return next(scan_lane(self.pool, self.address, lane, range(sequence, sequence + 1), 0))
