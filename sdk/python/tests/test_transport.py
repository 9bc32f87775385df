"""Proxies, TLS and timeouts, against scripted servers."""

import json
import ssl
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from typing import Any

import pytest

from generate_vectors import FEE_PAYER, KEY, build_offer
from nilvara import Account, Client, Genesis, InvalidInputError, RequestError, Transfer, UnresolvedError, Wallet
from nilvara._http import MIN_CALL_DURATION, Node
from nilvara._operations import NOOP_TAG
from nilvara.transaction import sign_transaction
from servers import Request, run_server
from test_halt import FINAL_VIEW

# The last round's margin, and slack for a busy machine.
TIMEOUT_MARGIN = 1.5


@pytest.mark.parametrize("status", [429, 502, 503])
@pytest.mark.parametrize("content", [b"<html>", b"", b'{"message": "slow down"}'])
def test_overloaded_proxy_is_retried_and_named(genesis: Genesis, status: int, content: bytes) -> None:
    request_indexes = count()

    def handle_request(request: Request) -> None:
        if next(request_indexes) < 3:
            request.send_content(content, status)
        else:
            request.send_json({"genesis": genesis.document})

    with run_server(handle_request) as url:
        with pytest.raises(RequestError, match=f"HTTP status {status}") as failure:
            Client(url, failover_timeout=0)
        assert failure.value.is_retryable
        assert Client(url).genesis.network_id == genesis.network_id


def create_certificate(path: Path, *options: str) -> ssl.SSLContext:
    """Writes a self-signed certificate to `path`, and returns the context of its server."""
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={path.stem}", *options]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", f"{path}.key", "-out", str(path)]
    subprocess.run(command, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path, f"{path}.key")
    return context


@pytest.mark.parametrize("constraint", ["CA:TRUE", "CA:FALSE"])
def test_only_the_certificates_of_ssl_cert_file_are_trusted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, constraint: str
) -> None:
    own_file, other_file = tmp_path / "own.pem", tmp_path / "other.pem"
    context = create_certificate(own_file, "-addext", f"basicConstraints=critical,{constraint}")
    create_certificate(other_file)
    # This makes the server's certificate one of the system's roots.
    monkeypatch.setattr(ssl.SSLContext, "load_default_certs", lambda self, *_: self.load_verify_locations(own_file))
    for name in ("SSL_CERT_FILE", "SSL_CERT_DIR"):
        monkeypatch.delenv(name, raising=False)
    with run_server(lambda request: request.send_json({"answer": 7}), context) as url:
        assert Node(url).fetch_json("status") == {"answer": 7}
        monkeypatch.setenv("SSL_CERT_FILE", str(own_file))
        assert Node(url).fetch_json("status") == {"answer": 7}
        monkeypatch.setenv("SSL_CERT_FILE", str(other_file))
        with pytest.raises(RequestError, match="certificate verify failed"):
            Node(url).fetch_json("status")
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "missing.pem"))
        with pytest.raises(InvalidInputError, match="SSL_CERT_FILE"):
            Node(url)


def test_follower_gets_an_event_of_a_stream_without_chunks_at_once(genesis: Genesis) -> None:
    has_received = threading.Event()
    event = FINAL_VIEW | {"cursor": "1-1-00000000", "timestamp_ms": 0, "transfers": []}

    def handle_request(request: Request) -> None:
        if not request.path.startswith("/v1/events"):
            return request.send_json({"network_id": genesis.network_id.hex()})
        request.send_response_only(200)
        request.end_headers()
        request.wfile.write(f"event: outcome\ndata: {json.dumps(event)}\n\n".encode())
        for _ in range(200):
            request.wfile.write(b":\n\n")
            if has_received.wait(0.1):
                break

    with run_server(handle_request) as url:
        start_time = time.monotonic()
        assert next(Client(url, genesis).follow_events(KEY.address, "1-0")).cursor == event["cursor"]
        has_received.set()
        assert time.monotonic() - start_time < 10


def send_slowly(request: Request, content: bytes) -> None:
    request.send_response_only(200)
    request.send_header("Content-Length", str(len(content)))
    request.end_headers()
    for byte in content:
        request.wfile.write(bytes([byte]))
        time.sleep(0.1)


def test_response_that_makes_progress_outlasts_the_request_timeout() -> None:
    with run_server(lambda request: send_slowly(request, b"{}".ljust(30))) as url:
        assert Node(url).fetch_json("status", timeout=1.5) == {}


def test_read_and_stream_leave_a_node_that_sends_very_slowly(genesis: Genesis) -> None:
    with (
        run_server(lambda request: send_slowly(request, b"{}".ljust(300))) as slow_url,
        run_server(lambda request: request.send_json({"genesis": genesis.document})) as url,
    ):
        assert Client([slow_url, url]).genesis.network_id == genesis.network_id
        with pytest.raises(RequestError, match=r"too slowly|timed out"):
            next(Node(slow_url).stream_events({}, lambda: 0.5))


@pytest.fixture(params=["silent", "trickling"])
def unresponsive_urls(request: pytest.FixtureRequest) -> Iterator[list[str]]:
    stop_event = threading.Event()
    handlers = {"silent": lambda _: stop_event.wait(), "trickling": lambda request: send_slowly(request, b" " * 1000)}
    with ExitStack() as stack:
        yield [stack.enter_context(run_server(handlers[request.param])) for _ in range(3)]
        stop_event.set()


def test_every_call_ends_at_its_timeout(genesis: Genesis, unresponsive_urls: list[str]) -> None:
    client, transfer = Client(unresponsive_urls, genesis), Transfer(FEE_PAYER.address, "USD", 1)
    wallet, account, offer = Wallet(client, KEY), Account(client, KEY.address), build_offer(genesis)
    transaction, options = sign_transaction(genesis, KEY, 0, 0, 100, [NOOP_TAG]), {"timeout": MIN_CALL_DURATION}
    calls: dict[str, Callable[[], Any]] = {
        "keyless": lambda: wallet.send_transfer(transfer, **options),
        "keyed": lambda: wallet.send_transfer(transfer, idempotency_key="1", **options),
        "send_transfers": lambda: wallet.send_transfers({"2": transfer}, **options),
        "cancel_payment": lambda: wallet.cancel_payment("3", **options),
        "settle_transactions": lambda: wallet.settle_transactions([transaction], **options),
        "wait_for_outcomes": lambda: client.wait_for_outcomes([transaction.id], **options),
        "cancel_transaction": lambda: account.cancel_transaction(transaction.id, KEY, **options),
        "withdraw_offer": lambda: account.withdraw_offer(offer, KEY, **options),
        "accept_offer": lambda: Wallet(client, FEE_PAYER).accept_offer(offer, **options),
    }

    def time_call(name: str) -> float:
        start_time = time.monotonic()
        with pytest.raises((RequestError, UnresolvedError)):
            calls[name]()
        return time.monotonic() - start_time

    with ThreadPoolExecutor(len(calls)) as executor:
        durations = dict(zip(calls, executor.map(time_call, calls), strict=True))
    assert max(durations.values()) <= MIN_CALL_DURATION + TIMEOUT_MARGIN, durations
