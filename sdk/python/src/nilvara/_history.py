"""Reads the history of an account or a lane completely, or fails."""

from collections.abc import Iterator, Sequence

from ._encoding import Json
from ._nodes import FAN_OUT_TIMEOUT, NodePool
from .errors import RequestError
from .genesis import Genesis


def format_cursor(genesis: Genesis, height: int) -> str:
    return f"{height}-0-{genesis.network_id[:4].hex()}"


def scan_history(
    pool: NodePool, address: str, from_height: int, to_height: int, locks: Sequence[int] = ()
) -> Iterator[Json]:
    """Yields the events of these heights, oldest first. `locks` selects own transactions with any of them.

    With several locks, events can repeat and arrive in any order.
    """
    lock_filter = ",".join(map(str, locks)) or None
    cursor = format_cursor(pool.genesis, max(from_height, 1))
    while _parse_position(cursor)[0] <= to_height:
        query = {"cursor": cursor, "to_height": to_height, "lock": lock_filter}
        try:
            page = pool.fetch_with_retries(f"accounts/{address}/history", query, min_height=to_height)
        except RequestError as error:
            if len(locks) <= 1 or error.code != "malformed_request":
                raise
            # A node of release `c5a38ba` accepts one lock per request.
            for lock in locks:
                yield from scan_history(pool, address, from_height, to_height, [lock])
            return
        if _parse_position(page["next_cursor"]) <= _parse_position(cursor):
            raise RequestError(f"the history ends at cursor {cursor}, expected height {to_height}")
        yield from page["events"]
        cursor = page["next_cursor"]


def scan_lane(pool: NodePool, address: str, lane: int, sequences: range, from_height: int) -> Iterator[Json]:
    """Yields the event of each of the final `sequences`, newest first, and stops at the first below `from_height`."""
    while sequences:
        query = {"from_sequence": sequences.start, "before_sequence": sequences.stop, "from_height": from_height}
        page = pool.fetch_with_retries(f"accounts/{address}/lanes/{lane}", query)
        events = page["events"]
        slots = [(event["sender"], event["lane"], event["sequence"]) for event in events]
        is_consecutive = slots == [(address, lane, sequence) for sequence in sequences[::-1][: len(events)]]
        sequences = range(sequences.start, sequences.stop - len(events))
        if not (is_consecutive and (events if page["has_more"] else not sequences or from_height > 1)):
            raise RequestError(f"the node's history of lane {lane} is incomplete")
        yield from events
        if not page["has_more"]:
            return


def is_slot_pruned(pool: NodePool, address: str, lane: int, sequence: int) -> bool:
    """Returns whether every node lacks the block that has consumed `sequence`, and is not fetching it."""
    path = f"accounts/{address}/lanes/{lane}"
    query = {"from_sequence": sequence, "before_sequence": sequence + 1, "from_height": 1}
    for node in pool.nodes:
        try:
            node.confirm_network(pool.genesis, FAN_OUT_TIMEOUT).fetch_json(path, query, timeout=FAN_OUT_TIMEOUT)
        except RequestError as error:
            if error.code == "history_unavailable":
                continue
        return False
    return True


def _parse_position(cursor: str) -> list[int]:
    return [int(part) for part in cursor.split("-")[:2]]
