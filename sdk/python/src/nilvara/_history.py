"""Reads the history of an account completely, or fails."""

from collections.abc import Iterator

from ._encoding import Json
from ._nodes import NodePool
from .errors import RequestError
from .genesis import Genesis


def format_cursor(genesis: Genesis, height: int) -> str:
    return f"{height}-0-{genesis.network_id[:4].hex()}"


def scan_history(pool: NodePool, address: str, from_height: int, to_height: int) -> Iterator[Json]:
    """Yields the events of these heights, oldest first."""
    cursor = format_cursor(pool.genesis, max(from_height, 1))
    while _parse_position(cursor)[0] <= to_height:
        query = {"cursor": cursor, "to_height": to_height}
        page = pool.fetch_with_retries(f"accounts/{address}/history", query, min_height=to_height)
        if _parse_position(page["next_cursor"]) <= _parse_position(cursor):
            raise RequestError(f"the history ends at cursor {cursor}, expected height {to_height}")
        yield from page["events"]
        cursor = page["next_cursor"]


def search_history(pool: NodePool, address: str, reference: str, from_height: int, to_height: int) -> Iterator[Json]:
    """Yields the events of these heights with any spelling of `reference`, newest first. The node compares them."""
    cursor, from_height = format_cursor(pool.genesis, to_height + 1), max(from_height, 1)
    while _parse_position(cursor) > [from_height, 0]:
        query = {"before": cursor, "reference": reference, "normalize": "true"}
        page = pool.fetch_with_retries(f"accounts/{address}/recent", query, min_height=to_height)
        if _parse_position(page["next_cursor"]) >= _parse_position(cursor):
            raise RequestError(f"the history starts at cursor {cursor}, expected height {from_height}")
        yield from (event for event in page["events"] if event["position"]["height"] >= from_height)
        cursor = page["next_cursor"]


def _parse_position(cursor: str) -> list[int]:
    return [int(part) for part in cursor.split("-")[:2]]
