"""HTTP requests to one node, and failover between several."""

import json
import math
import re
import threading
import time
from base64 import b64encode
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import Future
from contextlib import closing, contextmanager
from contextvars import ContextVar
from functools import partial
from typing import TypeVar
from urllib.parse import unquote_to_bytes, urlencode

import urllib3

from ._encoding import Json
from ._fork import register_fork_handler
from .errors import InvalidInputError, RequestError
from .genesis import Genesis

T = TypeVar("T")

CONNECT_TIMEOUT = 3.0
# Also three times the keep-alive interval of a stream.
REQUEST_TIMEOUT = 15.0
# The timeout of a request shrinks to this as `RETRY_DEADLINE` approaches.
MIN_REQUEST_TIMEOUT = 5.0
# How long a request to all nodes waits for the slowest one.
FAN_OUT_TIMEOUT = 1.0
# A node that has exceeded FAN_OUT_TIMEOUT gets SILENT_NODE_TIMEOUT instead, for SILENCE_DURATION.
SILENT_NODE_TIMEOUT, SILENCE_DURATION = 0.1, 10.0
SYNC_POLL_INTERVAL = 0.2
# The `time.monotonic()` at which the current call stops retrying, even within `failover_timeout`.
RETRY_DEADLINE = ContextVar("retry_deadline", default=math.inf)
# These refusals show that the other nodes' answers may be wrong.
DECISIVE_CODES = {"halted", "mistyped_id"}
# If all nodes fail, the error with the lowest rank is raised. Other codes have rank 2.
ERROR_RANKS = {"halted": 0, "malformed_request": 0, "history_unavailable": 1, None: 3}
MAX_IDLE_CONNECTION_COUNT = 32
NETWORK_ID_HEADER = "nilvara-network-id"
# The field of a response that repeats the last segment of these paths.
SUBJECT_FIELDS = {"accounts": "address", "transactions": "id"}
URL_PATTERN = re.compile(r"(https?://)(?:([^/?#]*)@)?((?:[\w.-]+|\[[0-9A-Fa-f:.]+\])(?::\d+)?(?:/[^@?#]*)?)")


def split_credentials(url: str) -> tuple[str, dict[str, str]]:
    """Returns `url` without its credentials, and the headers that send them."""
    if not (match := URL_PATTERN.fullmatch(url)):
        # The message omits the URL, because the credentials in a malformed one cannot be located.
        raise InvalidInputError(
            "invalid node URL: expected http[s]://[user:password@]host[:port], with a percent-encoded password"
        )
    scheme, credentials, location = match.groups()
    user, _, password = (credentials or "").partition(":")
    token = b64encode(unquote_to_bytes(f"{user}:{password}")).decode()
    return scheme + location.rstrip("/"), {"Authorization": f"Basic {token}"} if credentials else {}


def _start_call(call: Callable[[], T]) -> Future[T]:
    """Unlike `ThreadPoolExecutor`, also works after the main thread has ended."""
    future = Future[T]()

    def run_call() -> None:
        try:
            future.set_result(call())
        except Exception as error:
            future.set_exception(error)

    try:
        threading.Thread(target=run_call).start()
    except RuntimeError:
        # Python 3.12 starts no thread during the interpreter's shutdown.
        run_call()
    return future


def _merge_errors(errors: list[RequestError]) -> RequestError:
    """Prefers a node's refusal to other errors.

    `history_unavailable` describes only one node's storage, so it is permanent only if no other node can answer later.
    """
    merged, *other_errors = sorted(errors, key=lambda error: ERROR_RANKS.get(error.code, 2))
    other_error = next((error for error in other_errors if error.is_retryable), None)
    if merged.code == "history_unavailable" and other_error:
        return RequestError(f"{merged}; another node may store that history: {other_error}", merged.code)
    return merged


class Node:
    """A client of one node, without retries."""

    def __init__(self, url: str) -> None:
        self.url, self._headers = split_credentials(url)
        self._network_id: str | None = None
        self._expected_network_id: str | None = None
        self._reset_connections()
        register_fork_handler(self, Node._reset_connections)

    def _reset_connections(self) -> None:
        self._pool = urllib3.PoolManager(maxsize=MAX_IDLE_CONNECTION_COUNT, retries=False)

    def confirm_network(self, genesis: Genesis, timeout: float = REQUEST_TIMEOUT) -> "Node":
        """A transaction id does not name its network, so a node of another network could report a false conflict."""
        self._expected_network_id = self._headers[NETWORK_ID_HEADER] = genesis.network_id.hex()
        if self._network_id != self._expected_network_id:
            self._network_id = self.fetch_json("status", timeout=timeout)["network_id"]
        self._check_network(self._network_id)
        return self

    def _check_network(self, actual: str | None) -> None:
        if actual and (expected := self._expected_network_id) and actual != expected:
            raise RequestError(f"{self.url} serves network {actual}, expected {expected}", None, False)

    def fetch_json(
        self, path: str, query: Json | None = None, body: bytes | Json | None = None, timeout: float = REQUEST_TIMEOUT
    ) -> Json:
        """Sends a POST request if there is a `body`, and otherwise a GET request."""
        with self._convert_transport_errors():
            answer = self._read_json(self._send_request(path, query, body, timeout))
            route, _, subject = path.rpartition("/")
            if body is None and route in SUBJECT_FIELDS and answer[SUBJECT_FIELDS[route]] != subject.lower():
                raise RequestError(f"the response from {self.url} does not match the request for {path}")
            return answer

    def stream_events(
        self, query: Json, get_timeout: Callable[[], float]
    ) -> Generator[tuple[str, Json] | None, None, None]:
        """Yields the name and data of each message, or None for a keep-alive comment. Ends with `RequestError`."""
        with (
            self._convert_transport_errors(),
            closing(self._send_request("events", query, timeout=get_timeout())) as response,
        ):
            self._check_network(response.headers.get(NETWORK_ID_HEADER))
            if response.status != 200:
                self._read_json(response)
            name = ""
            for line in response:
                field, _, value = line.decode().partition(":")
                if field == "event":
                    name = value.strip()
                elif field == "data" and name == "failure":
                    raise self.convert_refusal(json.loads(value)["error"])
                elif field == "data":
                    yield name, json.loads(value)
                elif not field:
                    yield None
                if socket := getattr(response.connection, "sock", None):
                    socket.settimeout(get_timeout())
        raise RequestError(f"{self.url} closed the stream")

    def convert_refusal(self, error: Json) -> RequestError:
        return RequestError(f"{self.url} refused the request: {error['message']}", error["code"], error["retryable"])

    def _send_request(
        self, path: str, query: Json | None, body: bytes | Json | None = None, timeout: float = REQUEST_TIMEOUT
    ) -> urllib3.BaseHTTPResponse:
        parameters = urlencode({name: value for name, value in (query or {}).items() if value is not None})
        content_type = "application/octet-stream" if isinstance(body, bytes) else "application/json"
        return self._pool.request(
            "GET" if body is None else "POST",
            f"{self.url}/v1/{path}?{parameters}",
            body=json.dumps(body) if isinstance(body, dict) else body,
            headers={"Content-Type": content_type, **self._headers},
            timeout=urllib3.Timeout(connect=min(CONNECT_TIMEOUT, timeout), read=timeout),
            preload_content=False,
            redirect=False,
        )

    def _read_json(self, response: urllib3.BaseHTTPResponse) -> Json:
        content = response.read()
        self._check_network(response.headers.get(NETWORK_ID_HEADER))
        try:
            document: Json = json.loads(content)
            # A submission whose transactions were all refused still has one result for each.
            if response.status >= 300 and "results" not in document:
                raise self.convert_refusal(document["error"])
        except (ValueError, KeyError, TypeError):
            if response.status not in range(400, 500) or response.status in (408, 429):
                raise
            advice = "check the URL's user and password, and the proxy's configuration"
            raise RequestError(f"{self.url} returned HTTP status {response.status}; {advice}", None, False) from None
        return document

    @contextmanager
    def _convert_transport_errors(self) -> Iterator[None]:
        try:
            yield
        except (urllib3.exceptions.HTTPError, OSError, ValueError, KeyError, TypeError) as error:
            raise RequestError(f"no valid response from {self.url}: {error.__cause__ or error}") from error


class NodePool:
    """Uses one node at a time, and moves to the next when it fails."""

    def __init__(self, urls: Sequence[str], genesis: Genesis | None, failover_timeout: float) -> None:
        if not urls:
            raise InvalidInputError("urls is empty, expected at least one node URL")
        self.nodes = [Node(url) for url in urls]
        self.current_node = self.nodes[0]
        self.failover_timeout = failover_timeout
        self._silence_deadlines: dict[Node, float] = {}
        self.genesis = genesis or Genesis(
            self._call_any_node(lambda node, timeout: node.fetch_json("network", timeout=timeout))["genesis"]
        )

    def switch_node(self, failed_node: Node) -> None:
        """Moves on from `failed_node`, unless another thread already has."""
        if self.current_node is failed_node:
            self.current_node = self.nodes[(self.nodes.index(failed_node) + 1) % len(self.nodes)]

    def mark_silent(self, node: Node) -> None:
        """Keeps requests to all nodes from waiting for `node` until it answers one promptly."""
        self._silence_deadlines[node] = time.monotonic() + SILENCE_DURATION

    def fetch_from_any(self, path: str, query: Json | None = None, min_height: int = 0) -> Json:
        """An answer whose `final_height` is below `min_height` counts as a failure."""

        def fetch_answer(node: Node, timeout: float) -> Json:
            answer = node.confirm_network(self.genesis, timeout).fetch_json(path, query, timeout=timeout)
            if min_height and answer["final_height"] < min_height:
                raise RequestError(f"the final height of {node.url} is below {min_height}")
            return answer

        return self._call_any_node(fetch_answer)

    def fetch_with_retries(self, path: str, query: Json, min_height: int = 0) -> Json:
        """Repeats `fetch_from_any` for up to `failover_timeout` after a retryable refusal other than a halt."""
        deadline = min(time.monotonic() + self.failover_timeout, RETRY_DEADLINE.get())
        while True:
            try:
                return self.fetch_from_any(path, query, min_height)
            except RequestError as error:
                if not error.is_retryable or error.code in (None, "halted") or time.monotonic() >= deadline:
                    raise
            time.sleep(SYNC_POLL_INTERVAL)

    def fetch_in_order(self, paths: list[str]) -> list[Json]:
        """Reads all `paths` from one node, so that no answer is older than the previous one."""
        return self._call_any_node(
            lambda node, timeout: [self._fetch_json(path, None, node, timeout) for path in paths]
        )

    def fetch_from_all(self, path: str, query: Json | None = None) -> list[Json]:
        """Returns the answers of all nodes that respond promptly and are not syncing, and at least one.

        If the only nodes that respond are syncing, retries for `failover_timeout`.
        """
        deadline = min(time.monotonic() + self.failover_timeout, RETRY_DEADLINE.get())
        while True:
            try:
                answers = self._fetch_from_all_once(path, query)
                if current_answers := [answer for answer in answers if answer.get("withheld_reason") != "syncing"]:
                    return current_answers
            except RequestError as error:
                if error.code != "syncing":
                    raise
            if time.monotonic() >= deadline:
                raise RequestError("every reachable node is syncing; retry later", "syncing")
            time.sleep(SYNC_POLL_INTERVAL)

    def _fetch_from_all_once(self, path: str, query: Json | None = None) -> list[Json]:
        def fetch_answer(node: Node) -> Json | None:
            try:
                return self._call_with_short_timeout(node, partial(self._fetch_json, path, query))
            except RequestError as error:
                if error.code in DECISIVE_CODES:
                    raise
            return None

        futures = [_start_call(partial(fetch_answer, node)) for node in self.nodes[1:]]
        results = [fetch_answer(self.nodes[0]), *(future.result() for future in futures)]
        answers = dict(zip(self.nodes, results, strict=True))
        # Otherwise the next request would wait for the full request timeout of a node that has just been silent.
        for node in self._list_nodes_from_current():
            if not answers[node]:
                self.switch_node(node)
        return [answer for answer in answers.values() if answer] or [self.fetch_from_any(path, query)]

    def _list_nodes_from_current(self) -> list[Node]:
        first_index = self.nodes.index(self.current_node)
        return self.nodes[first_index:] + self.nodes[:first_index]

    def _fetch_json(self, path: str, query: Json | None, node: Node, timeout: float) -> Json:
        return node.confirm_network(self.genesis, timeout).fetch_json(path, query, timeout=timeout)

    def _call_with_short_timeout(self, node: Node, call: Callable[[Node, float], T]) -> T:
        start_time = time.monotonic()
        is_silent = start_time < self._silence_deadlines.get(node, start_time)
        try:
            answer = call(node, SILENT_NODE_TIMEOUT if is_silent else FAN_OUT_TIMEOUT)
        except RequestError:
            if time.monotonic() - start_time >= FAN_OUT_TIMEOUT:
                self.mark_silent(node)
            raise
        self._silence_deadlines.pop(node, None)
        return answer

    def _call_any_node(self, call: Callable[[Node, float], T]) -> T:
        """Tries each node with a short timeout, and then those without a response with the full timeout."""
        errors: dict[Node, RequestError] = {}
        for node in self._list_nodes_from_current() * 2:
            try:
                if node not in errors:
                    return self._call_with_short_timeout(node, call)
                if errors[node].code is None:
                    remaining_time = RETRY_DEADLINE.get() - time.monotonic()
                    return call(node, min(REQUEST_TIMEOUT, max(remaining_time, MIN_REQUEST_TIMEOUT)))
            except RequestError as error:
                errors[node] = error
            self.switch_node(node)
        raise _merge_errors(list(errors.values()))
