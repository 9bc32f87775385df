"""Failover between the nodes of one network."""

import math
import random
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import TypeVar

from ._batch import DEFAULT_MAX_FEE_FACTOR
from ._encoding import Json
from ._http import REQUEST_TIMEOUT, Node, get_request_deadline, require_progress
from ._last_final_block import LastFinalBlock
from .errors import InvalidInputError, RequestError
from .genesis import Genesis

T = TypeVar("T")

# How long a request to all nodes waits for the slowest one.
FAN_OUT_TIMEOUT = 1.0
# A node that has exceeded FAN_OUT_TIMEOUT gets SILENT_NODE_TIMEOUT instead, for SILENCE_DURATION.
SILENT_NODE_TIMEOUT, SILENCE_DURATION = 0.1, 10.0
SYNC_POLL_INTERVAL = 0.2
RECENT_HEIGHT_DURATION = 60.0
MIN_BACKOFF, MAX_BACKOFF = 0.025, 1.0
# The first timeout of a polling request, beyond its wait. It doubles once every node has failed, so that slow nodes
# still succeed.
MIN_RESPONSE_TIMEOUT = 1.0
# How long a node may take, beyond the request's wait, before the next node gets a request for payments too. It exceeds
# a round trip between continents, and each payment's status gets the time of a link of 20 Mbit/s.
MIN_HEDGE_DELAY, HEDGE_DELAY_PER_PAYMENT = 0.5, 4e-4
# The shortest time between two probes of one node, and how long an outcome waits for the first after a pause. A new
# payment takes about as long to become final.
PROBE_INTERVAL, FIRST_PROBE_TIMEOUT = 1.0, 2.0
# No outcome waits for a node that has answered within this time, so a busy client loses no time when a node fails.
RECENT_ANSWER_DURATION = 5.0
# These refusals show that the other nodes' answers may be wrong.
DECISIVE_CODES = {"halted", "mistyped_id"}
# If all nodes fail, the error with the lowest rank is raised. Other codes have rank 2.
ERROR_RANKS = {"halted": 0, "malformed_request": 0, "history_unavailable": 1, None: 3}


def _start_call(call: Callable[[], T]) -> Future[T]:
    """Unlike `ThreadPoolExecutor`, also works after the main thread has ended."""
    future, context = Future[T](), copy_context()

    def run_call() -> None:
        try:
            future.set_result(context.run(call))
        except Exception as error:
            future.set_exception(error)

    if not _try_start_thread(threading.Thread(target=run_call)):
        run_call()
    return future


def try_start_daemon(target: Callable[[], None]) -> bool:
    return _try_start_thread(threading.Thread(target=target, name="nilvara", daemon=True))


def _try_start_thread(thread: threading.Thread) -> bool:
    """Returns False during the interpreter's shutdown, when Python 3.12 starts no thread."""
    outer_error = sys.exc_info()[1]
    try:
        thread.start()
    except RuntimeError as error:
        # A signal handler's exception in the `Event.wait` of `start` can cause "release unlocked lock".
        if error.__context__ is not None and error.__context__ is not outer_error:
            raise error.__context__ from None
        return False
    return True


def _merge_errors(errors: list[RequestError]) -> RequestError:
    """Prefers a node's refusal to other errors.

    `history_unavailable` describes only one node's storage, so it is permanent only if no other node can answer later.
    """
    merged, *other_errors = sorted(errors, key=lambda error: ERROR_RANKS.get(error.code, 2))
    other_errors = [error for error in other_errors if error.code != "history_unavailable"]
    if merged.code == "history_unavailable" and other_errors:
        # The node's own message advises `from_height`, which is wrong while another node may have the history.
        other_error = max(other_errors, key=lambda error: error.is_retryable)
        message = f"a node lacks some of the history; another node may store that history: {other_error}"
        return RequestError(message, merged.code, other_error.is_retryable)
    return merged


class NodePool:
    """Uses one node at a time, and moves to the next when it fails."""

    def __init__(
        self, urls: Sequence[str], genesis: Genesis | None, failover_timeout: float, state_directory: Path
    ) -> None:
        if not urls:
            raise InvalidInputError("urls is empty, expected at least one node URL")
        self.nodes = [Node(url) for url in urls]
        self.current_node = self.nodes[0]
        self.failover_timeout = failover_timeout
        # What the nodes have shown a wrong local clock to lack.
        self.clock_offset_ms = 0
        self.max_fee_factor = DEFAULT_MAX_FEE_FACTOR
        self._silence_deadlines: dict[Node, float] = {}
        # For each node, the callbacks that make its waiting calls hedge at once.
        self.silence_callbacks: dict[Node, set[Callable[[], None]]] = {node: set() for node in self.nodes}
        self._recent_height, self._recent_height_time = 1, -math.inf
        self._has_genesis = False
        self.genesis = genesis or Genesis(
            self._call_any_node(lambda node, timeout: node.fetch_json("network", timeout=timeout))["genesis"]
        )
        self._has_genesis = True
        for node in self._silence_deadlines:
            self.start_probe(node)
        # The fees at the last read of an account or of the height rate.
        self.operation_fee = self.plain_fee = self.genesis.operation_fee
        self.last_final_block = LastFinalBlock(
            state_directory / "final-blocks-v1" / f"{self.genesis.network_id.hex()}.json"
        )

    def switch_node(self, failed_node: Node) -> None:
        """Moves on from `failed_node`, unless another thread already has."""
        if self.current_node is failed_node:
            self.current_node = self.nodes[(self.nodes.index(failed_node) + 1) % len(self.nodes)]
            self._hedge_calls(failed_node)

    def _hedge_calls(self, node: Node) -> None:
        for callback in self.silence_callbacks[node].copy():
            callback()

    def mark_silent(self, node: Node) -> None:
        """Keeps requests to all nodes from waiting for `node` until it answers one promptly."""
        self._silence_deadlines[node] = time.monotonic() + SILENCE_DURATION
        self.start_probe(node)

    def start_probe(self, node: Node) -> None:
        """Requests the status in the background, so that a slow node's halt becomes known although no call waits."""
        observations, now = node.observations, time.monotonic()

        def probe_node() -> None:
            with suppress(RequestError):
                node.probe_status(self.genesis)
            observations.next_probe_time, observations.first_probe_deadline = now + PROBE_INTERVAL, -math.inf

        if self._has_genesis and now >= observations.next_probe_time:
            if observations.probe_time <= observations.answer_time < now - RECENT_ANSWER_DURATION:
                observations.first_probe_deadline = now + FIRST_PROBE_TIMEOUT
            observations.probe_time, observations.next_probe_time = now, now + REQUEST_TIMEOUT
            try_start_daemon(probe_node)

    def probe_other_nodes(self) -> None:
        """The current node shows its halt in the call's own requests."""
        for node in self.nodes:
            if node is not self.current_node and time.monotonic() >= node.observations.answer_time + PROBE_INTERVAL:
                self.start_probe(node)

    def get_seen_height(self) -> int:
        """Returns the highest final height that any node has reported."""
        return max(node.observations.final_height for node in self.nodes)

    def check_halts(self, height: float = math.inf, *, awaits_probes: bool = True) -> None:
        """Raises `halted` if a node has reported a halt that withdraws `height`, until that node reports otherwise.

        First waits for each other node that has no recent answer, unless its last probe has failed.
        """
        self.probe_other_nodes()
        for node in self.nodes:
            observations = node.observations
            while awaits_probes and time.monotonic() < observations.first_probe_deadline:
                time.sleep(MIN_BACKOFF)
            if (conflict_height := observations.conflict_height) is not None and conflict_height <= height:
                self.start_probe(node)
                raise RequestError(f"{node.url} has halted on conflicting certificates", "halted")

    def leave_silent_node(self, silent_node: Node, node: Node) -> None:
        """Moves to the node that has answered first, unless another thread has already left `silent_node`."""
        self.mark_silent(silent_node)
        if self.current_node is silent_node:
            self.current_node = node
        self._hedge_calls(silent_node)

    def fetch_from_any(
        self, path: str, query: Json | None = None, min_height: int = 0, body: Json | None = None
    ) -> Json:
        """An answer whose `final_height` is below `min_height` counts as a failure."""

        def fetch_answer(node: Node, timeout: float) -> Json:
            answer = node.confirm_network(self.genesis, timeout).fetch_json(path, query, body, timeout)
            if min_height and answer["final_height"] < min_height:
                raise RequestError(f"the final height of {node.url} is below {min_height}")
            return answer

        return self._call_any_node(fetch_answer)

    def fetch_with_retries(self, path: str, query: Json, min_height: int = 0) -> Json:
        """Repeats `fetch_from_any` for up to `failover_timeout` after a retryable refusal other than a halt."""
        deadline = self._compute_retry_deadline()
        while True:
            try:
                return self.fetch_from_any(path, query, min_height)
            except RequestError as error:
                if not error.is_retryable or error.code in (None, "halted") or time.monotonic() >= deadline:
                    raise
            time.sleep(SYNC_POLL_INTERVAL)

    def fetch_from_all(self, path: str, query: Json | None = None) -> list[Json]:
        """Returns the answers of all nodes that respond promptly and are not syncing, and at least one."""

        def fetch_answer(node: Node, timeout: float) -> Json:
            answer = node.fetch_json(path, query, None, timeout)
            if answer.get("withheld_reason") == "syncing":
                raise RequestError(f"{node.url} is syncing; retry later", "syncing")
            return answer

        return self.call_all_nodes(fetch_answer)

    def record_fees(self, view: Json) -> Json:
        """Returns `view`. That of an earlier release has no fee."""
        self.operation_fee = int(view.get("operation_fee") or self.operation_fee)
        self.plain_fee = int(view.get("plain_fee") or self.plain_fee)
        return view

    def call_all_nodes(self, call: Callable[[Node, float], T]) -> list[T]:
        """Returns the results of all nodes that respond promptly, and at least one.

        If none does and a node is syncing, retries for `failover_timeout`.
        """
        deadline = self._compute_retry_deadline()
        while True:
            try:
                return self._call_all_nodes_once(lambda node, timeout: call(self.confirm_node(node, timeout), timeout))
            except RequestError as error:
                is_temporary = error.is_retryable and error.code in ("syncing", "history_unavailable")
                if not is_temporary or time.monotonic() + SYNC_POLL_INTERVAL >= deadline:
                    raise
            time.sleep(SYNC_POLL_INTERVAL)

    def get_recent_height(self) -> int:
        """Returns a height that is final. It changes rarely, so that the look-ups that name it can be shared."""
        if time.monotonic() - self._recent_height_time > RECENT_HEIGHT_DURATION:
            self._recent_height = max(1, *(status["final_height"] for status in self.fetch_from_all("status")))
            self._recent_height_time = time.monotonic()
        return self._recent_height

    def confirm_node(self, node: Node, timeout: float) -> Node:
        """Returns `node` if it serves this network, and its history contains the last block that was seen final."""
        self.last_final_block.check_node(node.confirm_network(self.genesis, timeout), timeout)
        return node

    def record_outcomes(self, node: Node, views: list[Json], timeout: float) -> None:
        """Precedes the report of any outcome among the statuses `views` of `node`, unless a later call will."""
        if heights := [view["position"]["height"] for view in views if view.get("position")]:
            self.check_halts(max(heights))
            self.last_final_block.advance(node, max(heights), timeout)

    def _call_all_nodes_once(self, call: Callable[[Node, float], T]) -> list[T]:
        def call_node(node: Node) -> T | None:
            try:
                return self._call_with_short_timeout(node, call)
            except RequestError as error:
                if error.code in DECISIVE_CODES:
                    raise
            return None

        futures = [_start_call(partial(call_node, node)) for node in self.nodes[1:]]
        results = [call_node(self.nodes[0]), *(future.result() for future in futures)]
        answers = dict(zip(self.nodes, results, strict=True))
        # Otherwise the next request would wait for the full request timeout of a node that has just been silent.
        for node in self._list_nodes_from_current():
            if not answers[node]:
                self.switch_node(node)
        return [answer for answer in answers.values() if answer] or [self._call_any_node(call)]

    def _compute_retry_deadline(self) -> float:
        return min(time.monotonic() + self.failover_timeout, get_request_deadline())

    def _list_nodes_from_current(self) -> list[Node]:
        first_index = self.nodes.index(self.current_node)
        return self.nodes[first_index:] + self.nodes[:first_index]

    def _call_with_short_timeout(self, node: Node, call: Callable[[Node, float], T]) -> T:
        start_time = time.monotonic()
        is_silent = start_time < self._silence_deadlines.get(node, start_time)
        try:
            with require_progress():
                answer = call(node, SILENT_NODE_TIMEOUT if is_silent else FAN_OUT_TIMEOUT)
        except RequestError:
            if time.monotonic() - start_time >= FAN_OUT_TIMEOUT:
                self.mark_silent(node)
            raise
        self._silence_deadlines.pop(node, None)
        return answer

    def _call_any_node(self, call: Callable[[Node, float], T]) -> T:
        """Retries for up to `failover_timeout` while a node or its proxy is overloaded."""
        deadline, backoff = self._compute_retry_deadline(), SYNC_POLL_INTERVAL
        while True:
            errors: dict[Node, RequestError] = {}
            # Each node gets a short timeout first, and those without a response then get the full one.
            for node in self._list_nodes_from_current() * 2:
                try:
                    if node not in errors:
                        return self._call_with_short_timeout(node, call)
                    if errors[node].code is None:
                        return call(node, REQUEST_TIMEOUT)
                except RequestError as error:
                    errors[node] = error
                self.switch_node(node)
            codes = {error.code for error in errors.values()}
            if "overloaded" not in codes or codes & DECISIVE_CODES or time.monotonic() + backoff >= deadline:
                raise _merge_errors(list(errors.values()))
            time.sleep(backoff * random.uniform(0.5, 1))
            backoff = min(2 * backoff, MAX_BACKOFF)


class Failover:
    """The state of one polling loop: when it leaves a node, how long it backs off, and its response timeout."""

    def __init__(self, pool: NodePool) -> None:
        self.response_timeout = MIN_RESPONSE_TIMEOUT
        self._pool, self._transport_failure_count = pool, 0
        # Doubles with each win over an overdue request, so that a slow node can answer if the faster ones are unfit.
        self._hedge_factor = 1
        self.hedge_count = 0
        self.record_progress()
        pool.probe_other_nodes()

    def record_progress(self) -> None:
        self._backoff, self._progress_time = MIN_BACKOFF, time.monotonic()

    def call_hedged(
        self, first_node: Node, payment_count: int, wait: float, call: Callable[[Node, float], T]
    ) -> tuple[Node, T]:
        """Calls `first_node`. Until a node answers, calls the next one too, without `wait`, after each hedge delay.

        The first to succeed becomes the pool's node. If all fail, raises the error of `first_node`.
        """
        nodes, first_index = self._pool.nodes, self._pool.nodes.index(first_node)
        if not (next_nodes := nodes[first_index + 1 :] + nodes[:first_index]):
            return first_node, call(first_node, wait)
        delay = (MIN_HEDGE_DELAY + payment_count * HEDGE_DELAY_PER_PAYMENT) * self._hedge_factor
        messages, requests = SimpleQueue[Future[T] | None](), dict[Future[T], Node]()

        def start_request(node: Node, wait: float) -> tuple[Future[T], float]:
            future = _start_call(partial(call, node, wait))
            requests[future] = node
            future.add_done_callback(messages.put)
            return future, time.monotonic() + wait + delay

        callbacks, hedge_at_once = self._pool.silence_callbacks[first_node], partial(messages.put, None)
        callbacks.add(hedge_at_once)
        try:
            first_future, hedge_time = start_request(first_node, wait)
            # A hedge that another call has caused shows nothing about the speed of `first_node`.
            is_overdue = False
            while requests:
                try:
                    future = messages.get(timeout=max(0.0, hedge_time - time.monotonic()) if next_nodes else None)
                except Empty:
                    self.hedge_count += 1
                    is_overdue |= hedge_time > -math.inf
                    _, hedge_time = start_request(next_nodes.pop(0), 0)
                    continue
                if not future:
                    hedge_time = -math.inf if len(next_nodes) == len(nodes) - 1 else hedge_time
                    continue
                node, error = requests.pop(future), future.exception()
                # After a halt, another node's outcome would be misleading.
                if not isinstance(error, RequestError) or error.code == "halted":
                    value = future.result()
                    for passed_node in list(requests.values()) if node is not first_node else []:
                        self._pool.start_probe(passed_node)
                    if is_overdue and node is not first_node:
                        self._hedge_factor *= 2
                        self._pool.leave_silent_node(first_node, node)
                    return node, value
            return first_node, first_future.result()
        finally:
            callbacks.discard(hedge_at_once)

    def end_round(self, node: Node, error: RequestError | None, is_unfit: bool, max_delay: float) -> None:
        """Leaves `node` after an error, a stall, or if `is_unfit`, and then sleeps for at most `max_delay`."""
        if error and error.code is None:
            self._pool.mark_silent(node)
            self._transport_failure_count += 1
            if self._transport_failure_count % len(self._pool.nodes) == 0:
                self.response_timeout = min(2 * self.response_timeout, REQUEST_TIMEOUT)
        if error or is_unfit or time.monotonic() - self._progress_time > self._pool.failover_timeout:
            self._pool.switch_node(node)
            time.sleep(max(0.0, min(self._backoff * random.uniform(0.5, 1), max_delay)))
            self._backoff, self._progress_time = min(2 * self._backoff, MAX_BACKOFF), time.monotonic()
