"""The rule for acting on a node's answer. `docs/payments.md` states it, and the Rust SDK has it in `freshness.rs`.

Only `final` and `cancelled` are permanent. Any other answer holds at one height, and a client reports it only if it is
current: the node's finality advances, it has reached every height that the client had seen before the request, and it
has finalized a block that did not exist when the call began. After a halt, `NodePool.check_halts` refuses all outcomes.
"""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple, TypeVar

from ._nodes import NodePool, try_start_daemon
from .errors import RequestError

T = TypeVar("T")

CONFIRMATION_POLL_INTERVAL = 0.1
# The second is about twice the latency of finality.
MIN_CONFIRMATION_TIMEOUT, CONFIRMATION_TIMEOUT_BLOCK_COUNT = 10.0, 10
UNCONFIRMED_MESSAGE = "no new block has become final, so the nodes may lack a later outcome"


class LedgerHead(NamedTuple):
    """The final block at which a look-up holds."""

    checked_height: int
    ledger_time_ms: int
    operation_fee: int
    withheld_reason: str | None = None
    # What the node has shown a wrong local clock to lack.
    clock_offset_ms: int = 0
    # Whether the block version gives a lock among the secondary ids its effect.
    has_locks: bool = False

    def get_time_ms(self) -> int:
        return max(self.ledger_time_ms, time.time_ns() // 1_000_000 + self.clock_offset_ms)

    def is_advancing(self, seen_height: int) -> bool:
        return self.withheld_reason is None and self.checked_height >= seen_height


def can_be_outdated(status: str) -> bool:
    """`pending` and `unknown` leave the outcome open, so no block contradicts them."""
    return status not in ("final", "cancelled", "pending", "unknown")


def check_withheld_reason(reason: str | None) -> None:
    if reason:
        message = f"finality is withheld ({reason}), so the nodes may lack a later outcome; retry later"
        raise RequestError(message, "syncing")


class Confirmation:
    """Tells whether a final height is new for one call.

    A node that was just cut off withholds nothing yet, but cannot finalize a block above its tip.
    """

    def __init__(self, pool: NodePool) -> None:
        self._pool, self._is_requested, self._new_height = pool, False, math.inf

    def request_tips(self, final_height: int) -> None:
        """Asks the nodes for their tips in the background, once. `final_height` is that of an answer to the call."""

        def fetch_tips() -> None:
            with suppress(RequestError):
                tips = [status["tip_height"] for status in self._pool.fetch_from_all("status")]
                self.record_new_height(max(final_height, *tips) + 1)
                return
            self._is_requested = False

        if not self._is_requested:
            self._is_requested = True
            if not try_start_daemon(fetch_tips):
                fetch_tips()

    def record_new_height(self, height: int) -> None:
        """`height` is above the tips, or has a transaction that the call has signed."""
        self._new_height = min(self._new_height, height)

    def is_new_height(self, final_height: int) -> bool:
        if self._new_height == math.inf:
            self.request_tips(final_height)
        return self._new_height <= final_height


def get_confirmation_timeout(pool: NodePool) -> float:
    return max(MIN_CONFIRMATION_TIMEOUT, CONFIRMATION_TIMEOUT_BLOCK_COUNT * pool.genesis.get_block_interval_ms() / 1000)


def confirm_answer(pool: NodePool, read: Callable[[], tuple[LedgerHead, T]], is_permanent: Callable[[T], bool]) -> T:
    """Repeats `read` until its answer is permanent or current, which takes one round of finality.

    Raises `RequestError` if finality is withheld, or after the longer of 10 s and 10 block intervals.
    """
    deadline, confirmation = time.monotonic() + get_confirmation_timeout(pool), Confirmation(pool)
    while True:
        seen_height, (head, answer) = pool.get_seen_height(), read()
        if is_permanent(answer) or (confirmation.is_new_height(head.checked_height) and head.is_advancing(seen_height)):
            return answer
        check_withheld_reason(head.withheld_reason)
        if time.monotonic() >= deadline:
            raise RequestError(f"{UNCONFIRMED_MESSAGE}; retry later", "syncing")
        time.sleep(CONFIRMATION_POLL_INTERVAL)
