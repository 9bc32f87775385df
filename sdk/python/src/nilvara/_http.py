"""HTTP requests to one node."""

import json
import math
import os
import random
import re
import ssl
import time
from base64 import b64encode
from collections.abc import Callable, Generator, Iterator
from contextlib import closing, contextmanager
from contextvars import ContextVar
from urllib.parse import unquote_to_bytes, urlencode

import urllib3

from ._encoding import Json
from ._fork import register_fork_handler
from ._observations import Observations
from .errors import InvalidInputError, RequestError
from .genesis import Genesis

CONNECT_TIMEOUT = 3.0
# Limits the time without any byte of a response, not its duration. Also three times a stream's keep-alive interval.
REQUEST_TIMEOUT = 15.0
# The time that an upload gets for each of its bytes, which corresponds to 2 Mbit/s.
TIMEOUT_PER_BYTE = 4e-6
# A call with a shorter timeout still gets this long for the requests that send its transaction.
MIN_CALL_DURATION = 5.0
READ_LENGTH = 1 << 16
# A stream, or a request that another node may answer, fails if less arrives within its timeout.
MIN_PROGRESS_BYTES = 4 << 10
MAX_IDLE_CONNECTION_COUNT = 128
NETWORK_ID_HEADER = "nilvara-network-id"
# A proxy gives these statuses under load, or while it cannot reach its node.
TEMPORARY_HTTP_STATUSES = {408, 429, 502, 503, 504}
# A proxy's refusal within this time of a node's response counts as a rate limit, and is repeated for as long.
RATE_LIMIT_DURATION, MIN_RATE_LIMIT_DELAY = 2.0, 0.1
# The field of a response that repeats the last segment of these paths.
SUBJECT_FIELDS = {"accounts": "address", "transactions": "id"}
URL_PATTERN = re.compile(r"(https?://)(?:([^/?#]*)@)?((?:[\w.-]+|\[[0-9A-Fa-f:.]+\])(?::\d+)?(?:/[^@?#]*)?)")

# The `time.monotonic()` at which all requests of the current call end.
_call_deadline = ContextVar("call_deadline", default=math.inf)
_min_progress_bytes = ContextVar("min_progress_bytes", default=1)


@contextmanager
def limit_requests(deadline: float) -> Iterator[None]:
    """Ends every request and retry of this context at the `time.monotonic()` of `deadline`."""
    token = _call_deadline.set(min(deadline, _call_deadline.get()))
    try:
        yield
    finally:
        _call_deadline.reset(token)


@contextmanager
def require_progress() -> Iterator[None]:
    """Applies `MIN_PROGRESS_BYTES` to the requests of this context."""
    token = _min_progress_bytes.set(MIN_PROGRESS_BYTES)
    try:
        yield
    finally:
        _min_progress_bytes.reset(token)


@contextmanager
def limit_call(timeout: float) -> Iterator[Callable[[], float]]:
    """Limits the requests of a call with several steps. Yields a function that returns the remainder of `timeout`."""
    check_timeout(timeout)
    start_time = time.monotonic()
    with limit_requests(start_time + max(timeout, MIN_CALL_DURATION)):
        yield lambda: max(0.0, start_time + timeout - time.monotonic())


def check_timeout(timeout: float) -> None:
    if not timeout >= 0:
        raise InvalidInputError(f"timeout is {timeout}, expected a non-negative number of seconds")


def get_request_deadline() -> float:
    return _call_deadline.get()


def _clamp_timeout(timeout: float) -> float:
    if (remaining_time := _call_deadline.get() - time.monotonic()) <= 0:
        raise TimeoutError("the call's timeout has passed")
    return min(timeout, remaining_time)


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


def create_tls_context() -> ssl.SSLContext:
    """Trusts only `SSL_CERT_FILE` and `SSL_CERT_DIR` if either is set, and otherwise the system's roots."""
    file, directory = (os.environ.get(name) or None for name in ("SSL_CERT_FILE", "SSL_CERT_DIR"))
    try:
        context = ssl.create_default_context(cafile=file, capath=directory)
    except OSError as error:
        raise InvalidInputError(f"cannot load the certificates of SSL_CERT_FILE {file}: {error}") from error
    # Any listed certificate is a trust anchor, also a self-signed one without the extensions of an authority.
    context.verify_flags = (context.verify_flags | ssl.VERIFY_X509_PARTIAL_CHAIN) & ~ssl.VERIFY_X509_STRICT
    return context


def _read_chunks(
    response: urllib3.BaseHTTPResponse, get_timeout: Callable[[], float], min_progress_bytes: int
) -> Iterator[bytes]:
    """Yields the bytes of the body as they arrive. The timeout restarts after `min_progress_bytes`, or a message."""
    duration, byte_count = 0.0, 0
    while True:
        if (timeout := _clamp_timeout(get_timeout() - duration)) <= 0:
            raise TimeoutError("the response arrives too slowly")
        if socket := getattr(response.connection, "sock", None):
            socket.settimeout(timeout)
        start_time = time.monotonic()
        if not (chunk := response.read1(READ_LENGTH)):
            return
        duration, byte_count = duration + time.monotonic() - start_time, byte_count + len(chunk)
        if byte_count >= min_progress_bytes or b"\n\n" in chunk:
            duration, byte_count = 0.0, 0
        yield chunk


def _split_lines(chunks: Iterator[bytes]) -> Iterator[bytes]:
    """Omits an incomplete last line."""
    remainder = b""
    for chunk in chunks:
        *lines, remainder = (remainder + chunk).split(b"\n")
        yield from lines


class Node:
    """A client of one node. It repeats only a request that a proxy's rate limit has refused."""

    def __init__(self, url: str) -> None:
        self.url, self._headers = split_credentials(url)
        self._tls_context = create_tls_context() if self.url.startswith("https") else None
        self._network_id: str | None = None
        self._expected_network_id: str | None = None
        self.observations = Observations()
        self._reset_connections()
        register_fork_handler(self, Node._reset_connections)

    def _reset_connections(self) -> None:
        self._pool = urllib3.PoolManager(
            maxsize=MAX_IDLE_CONNECTION_COUNT, retries=False, ssl_context=self._tls_context
        )

    def confirm_network(self, genesis: Genesis, timeout: float = REQUEST_TIMEOUT) -> "Node":
        """No id names its network, so a node of another network could report a false outcome."""
        self._expected_network_id = self._headers[NETWORK_ID_HEADER] = genesis.network_id.hex()
        if self._network_id != self._expected_network_id:
            self._network_id = self.fetch_json("status", timeout=timeout)["network_id"]
        self._check_network(self._network_id)
        return self

    def probe_status(self, genesis: Genesis) -> None:
        """Lets `observations` learn of a halt."""
        self._expected_network_id = genesis.network_id.hex()
        self.fetch_json("status")

    def _check_network(self, actual: str | None) -> None:
        if actual and (expected := self._expected_network_id) and actual != expected:
            raise RequestError(f"{self.url} serves network {actual}, expected {expected}", None, False)

    def fetch_json(
        self, path: str, query: Json | None = None, body: bytes | Json | None = None, timeout: float = REQUEST_TIMEOUT
    ) -> Json:
        """Sends a POST request if there is a `body`, and otherwise a GET request."""
        with self._convert_transport_errors():
            start_time, answer = time.monotonic(), self._fetch_within_rate_limit(path, query, body, timeout)
            self._check_network(answer.get("network_id") if path == "status" else None)
            self.observations.record_answer(start_time, answer)
            if path.startswith("transactions") and any(
                view.get("reason") == "halted" for view in answer.get("results", [answer])
            ):
                self.observations.record_halt()
            route, _, subject = path.rpartition("/")
            if body is None and route in SUBJECT_FIELDS and answer[SUBJECT_FIELDS[route]] != subject.lower():
                raise RequestError(f"the response from {self.url} does not match the request for {path}")
            return answer

    def _fetch_within_rate_limit(
        self, path: str, query: Json | None, body: bytes | Json | None, timeout: float
    ) -> Json:
        """Repeats the refused request. A caller that started over would spend the allowance on its first request."""
        start_time, delay, may_be_repeated = time.monotonic(), MIN_RATE_LIMIT_DELAY, False
        while True:
            response, now = self._send_request(path, query, body, timeout), time.monotonic()
            if NETWORK_ID_HEADER in response.headers:
                self.observations.response_time = now
                break
            deadline = min(start_time, self.observations.response_time) + RATE_LIMIT_DURATION
            if response.status not in (429, 503) or now >= min(deadline, _call_deadline.get() - delay):
                break
            response.close()
            may_be_repeated |= response.status != 429
            time.sleep(delay * random.uniform(0.5, 1))
            delay *= 2
        answer = self._read_json(response, timeout)
        # Another node behind the proxy may hold the transactions that this one has refused.
        if may_be_repeated and response.status != 200:
            raise self._convert_proxy_status(503)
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
                self._read_json(response, get_timeout())
            name = ""
            for line in _split_lines(_read_chunks(response, get_timeout, MIN_PROGRESS_BYTES)):
                field, separator, value = line.decode().partition(":")
                if field == "event":
                    name = value.strip()
                elif field == "data" and name == "failure":
                    raise self.convert_refusal(json.loads(value)["error"])
                elif field == "data":
                    yield name, json.loads(value)
                elif separator and not field:
                    yield None
        raise RequestError(f"{self.url} closed the stream")

    def convert_refusal(self, error: Json) -> RequestError:
        if error["code"] == "halted":
            self.observations.record_halt()
        return RequestError(f"{self.url} refused the request: {error['message']}", error["code"], error["retryable"])

    def _send_request(
        self, path: str, query: Json | None, body: bytes | Json | None = None, timeout: float = REQUEST_TIMEOUT
    ) -> urllib3.BaseHTTPResponse:
        parameters = urlencode({name: value for name, value in (query or {}).items() if value is not None})
        content_type = "application/octet-stream" if isinstance(body, bytes) else "application/json"
        content = json.dumps(body).encode() if isinstance(body, dict) else body
        # The connect timeout also applies to sending, and a send returns before the socket's buffer is empty.
        upload_time = len(content or b"") * TIMEOUT_PER_BYTE
        return self._pool.request(
            "GET" if body is None else "POST",
            f"{self.url}/v1/{path}?{parameters}",
            body=content,
            headers={"Content-Type": content_type, **self._headers},
            timeout=urllib3.Timeout(
                total=_clamp_timeout(CONNECT_TIMEOUT + timeout + 2 * upload_time),
                connect=min(CONNECT_TIMEOUT, timeout) + upload_time,
                read=timeout + upload_time,
            ),
            preload_content=False,
            redirect=False,
        )

    def _read_json(self, response: urllib3.BaseHTTPResponse, timeout: float) -> Json:
        try:
            content = b"".join(_read_chunks(response, lambda: timeout, _min_progress_bytes.get()))
        except BaseException:
            response.close()
            raise
        self._check_network(response.headers.get(NETWORK_ID_HEADER))
        try:
            document: Json = json.loads(content)
            # A submission whose transactions were all refused still has one result for each.
            if response.status >= 300 and "results" not in document:
                raise self.convert_refusal(document["error"])
        except (ValueError, KeyError, TypeError):
            if response.status < 300:
                raise
            raise self._convert_proxy_status(response.status) from None
        return document

    def _convert_proxy_status(self, status: int) -> RequestError:
        message = f"{self.url} returned HTTP status {status}"
        if status in TEMPORARY_HTTP_STATUSES:
            return RequestError(f"{message}; a proxy is overloaded or cannot reach the node", "overloaded")
        advice = "check the URL's user and password, and the proxy's configuration"
        return RequestError(f"{message}; {advice}", None, status >= 500)

    @contextmanager
    def _convert_transport_errors(self) -> Iterator[None]:
        try:
            yield
        except (urllib3.exceptions.HTTPError, OSError, ValueError, KeyError, TypeError, AttributeError) as error:
            raise RequestError(f"no valid response from {self.url}: {error.__cause__ or error}") from error
