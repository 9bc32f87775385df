"""Follows the outcomes of accounts across disconnections and nodes."""

import math
import time
from collections.abc import Generator, Sequence
from typing import Self

from ._address import format_address, parse_address
from ._encoding import Json
from ._fork import register_fork_handler
from ._http import REQUEST_TIMEOUT, Node
from ._nodes import NodePool
from .errors import InvalidInputError, RequestError
from .status import Event

RECONNECT_DELAY = 0.2
# How long every node must refuse before a follower fails, unless the failover timeout is shorter. A proxy that is being
# reloaded, or a node that has just resumed, refuses only briefly.
REFUSAL_DURATION = 10.0
# Each final block brings a message. The timeout doubles until one arrives, so that slow blocks cause few reconnections.
MIN_MESSAGE_TIMEOUT = 2.0


class EventFollower:
    """An endless iterator that yields each matching event once, in the order of the final history.

    `cursor` resumes after everything yielded so far, on any node.
    """

    def __init__(self, pool: NodePool, addresses: str | Sequence[str], cursor: str, is_incoming_only: bool) -> None:
        if not addresses:
            raise InvalidInputError("addresses is empty, expected at least one address")
        if not isinstance(cursor, str):
            raise TypeError(f"cursor is {cursor!r}, expected a str such as '1-0'")
        addresses = [addresses] if isinstance(addresses, str) else addresses
        self.cursor = cursor
        self._addresses = {format_address(parse_address(address)) for address in addresses}
        self._pool, self._node, self._is_incoming_only = pool, pool.current_node, is_incoming_only
        self._stream: Generator[tuple[str, Json] | None, None, None] | None = None
        # Seconds spent waiting since the cursor last advanced, summed over calls.
        self._stall_duration = 0.0
        self._message_timeout = MIN_MESSAGE_TIMEOUT
        # The node of each consecutive permanent refusal, summed over calls.
        self._refusing_nodes: list[Node] = []
        self._inherited_streams: list[object] = []
        register_fork_handler(self, EventFollower._detach_stream)

    def _detach_stream(self) -> None:
        # Closing the stream could wait for a buffer's lock that a thread of the parent holds.
        self._inherited_streams.append(self._stream)
        self._stream = None

    def __iter__(self) -> Self:
        return self

    def receive_event(self, timeout: float = math.inf) -> Event:
        """Raises `TimeoutError` at the first message or connection failure after `timeout` seconds, losing no event.

        Raises `RequestError` only if its node has halted, if the cursor is of another network, or if every node refuses
        permanently for 10 s, as when none stores the history at the cursor or accepts the password. After any
        exception, such as that of a signal handler, the next call continues before the event that this one has not
        returned.
        """
        deadline = time.monotonic() + timeout
        last_error: RequestError | None = None
        while True:
            cursor = self.cursor
            try:
                if event := self._receive_message():
                    return event
                last_error = None
            except RequestError as error:
                self.close()
                # Another node may still deliver either of the conflicting histories.
                if error.code == "halted":
                    raise
                self._refusing_nodes = [] if error.is_retryable else [*self._refusing_nodes, self._node]
                has_own_tag = self.cursor.endswith(f"-{self._pool.genesis.network_id[:4].hex()}")
                if self._do_all_nodes_refuse() or (error.code == "invalid_cursor" and not has_own_tag):
                    self._refusing_nodes = []
                    raise
                self._message_timeout = min(2 * self._message_timeout, REQUEST_TIMEOUT)
                self._pool.switch_node(self._node)
                time.sleep(RECONNECT_DELAY)
                last_error = error
            except BaseException:
                # The stream may be ahead of the last returned event.
                self.cursor, self._stream = cursor, None
                raise
            if time.monotonic() >= deadline:
                raise TimeoutError(f"no event after cursor {self.cursor} within {timeout} s") from last_error

    # A wrapper would add a frame in which an exception loses the event.
    __next__ = receive_event

    def close(self) -> None:
        """Closes the connection. The next call reconnects."""
        if self._stream:
            self._stream.close()
        self._stream, self._stall_duration = None, 0.0

    def _do_all_nodes_refuse(self) -> bool:
        attempt_count = min(REFUSAL_DURATION, self._pool.failover_timeout) / RECONNECT_DELAY
        return len(self._refusing_nodes) >= attempt_count and set(self._refusing_nodes) == set(self._pool.nodes)

    def _receive_message(self) -> Event | None:
        if not self._stream:
            self._node = self._pool.current_node
            query = {"account": ",".join(self._addresses), "cursor": self.cursor}
            self._pool.confirm_node(self._node, self._message_timeout)
            self._stream = self._node.stream_events(query, lambda: self._message_timeout)
        # An exception such as KeyboardInterrupt ends the generator, so it is kept only after a successful read.
        stream, self._stream, start_time = self._stream, None, time.monotonic()
        message, self._stream = next(stream), stream
        self._refusing_nodes = []
        if message is None:
            self._stall_duration += time.monotonic() - start_time
            if self._stall_duration > self._pool.failover_timeout:
                raise RequestError(f"{self._node.url} has finalized no block after cursor {self.cursor}")
            return None
        name, view = message
        event = self._select_transfers(Event.from_json(view, self._pool.genesis)) if name == "outcome" else None
        if event:
            self._pool.record_outcomes(self._node, [view], self._message_timeout)
        if view["cursor"] != self.cursor:
            self._message_timeout = MIN_MESSAGE_TIMEOUT
        self.cursor, self._stall_duration = view["cursor"], 0.0
        return event

    def _select_transfers(self, event: Event) -> Event | None:
        # A node also lists the instructions whose fee an account has only paid.
        instructions = [
            instruction
            for instruction in event.instructions
            if any(self._addresses & {leg.sender, leg.recipient} for leg in instruction.legs)
        ]
        event = event._replace(instructions=instructions)
        if not self._is_incoming_only:
            return event
        transfers = [transfer for transfer in event.transfers if transfer.recipient in self._addresses]
        return event._replace(transfers=transfers) if transfers and event.outcome.is_final else None
