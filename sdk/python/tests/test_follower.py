"""A follower delivers every payment or raises an error."""

import io
import json
import re
from collections.abc import Iterator
from itertools import repeat
from typing import Any

import pytest
from urllib3 import HTTPResponse

from devnet import ROOT_DIRECTORY, Devnet, create_address
from nilvara import Client, RequestError, Transfer, Wallet
from nilvara._http import Node
from nilvara.status import Event


@pytest.fixture(scope="module")
def payments(devnet: Devnet) -> tuple[str, str, list[str]]:
    """Returns a recipient, a cursor, and the ids of the two payments after it."""
    wallet, recipient = Wallet(devnet.client, devnet.keys[1], 120), create_address()
    cursor = devnet.client.get_latest_cursor()
    outcomes = wallet.settle_transactions(wallet.sign_transfers([Transfer(recipient, "USD", 1)] * 2))
    return recipient, cursor, [outcome.id for outcome in outcomes]


def refuse_streams(monkeypatch: pytest.MonkeyPatch, responses: Iterator[tuple[int, str]]) -> None:
    send_request = Node._send_request

    def answer_request(node: Node, path: str, *arguments: Any, **options: Any) -> Any:
        if path == "events" and (response := next(responses, None)):
            return HTTPResponse(io.BytesIO(response[1].encode()), status=response[0], preload_content=False)
        return send_request(node, path, *arguments, **options)

    monkeypatch.setattr(Node, "_send_request", answer_request)


@pytest.mark.parametrize("status", [401, 403, 414])
def test_lasting_refusal_of_a_proxy_is_an_error(devnet: Devnet, monkeypatch: pytest.MonkeyPatch, status: int) -> None:
    follower = Client(devnet.urls, failover_timeout=1).follow_payments(create_address(), "1-0")
    refuse_streams(monkeypatch, repeat((status, "<html>")))
    with pytest.raises(RequestError, match=str(status)):
        follower.receive_event(timeout=60)


@pytest.mark.parametrize(("status", "code"), [(400, "invalid_cursor"), (410, "history_unavailable"), (404, None)])
def test_brief_refusal_does_not_end_a_follower(
    devnet: Devnet, payments: tuple[str, str, list[str]], monkeypatch: pytest.MonkeyPatch, status: int, code: str | None
) -> None:
    recipient, cursor, ids = payments
    body = json.dumps({"error": {"code": code, "message": "", "retryable": False}}) if code else "<html>"
    refuse_streams(monkeypatch, repeat((status, body), 3))
    assert Client(devnet.urls[0]).follow_payments(recipient, cursor).receive_event(timeout=180).outcome.id == ids[0]


def test_halt_is_an_error_even_if_another_node_delivers_the_payment(
    devnet: Devnet, payments: tuple[str, str, list[str]], monkeypatch: pytest.MonkeyPatch
) -> None:
    recipient, cursor, _ = payments
    body = json.dumps({"error": {"code": "halted", "message": "the node has halted", "retryable": True}})
    refuse_streams(monkeypatch, repeat((503, body), 1))
    with pytest.raises(RequestError, match="halted"):
        Client(devnet.urls).follow_payments(recipient, cursor).receive_event(timeout=180)


@pytest.mark.parametrize("exception", [KeyboardInterrupt, KeyError])
def test_exception_after_a_read_skips_no_payment(
    devnet: Devnet,
    payments: tuple[str, str, list[str]],
    monkeypatch: pytest.MonkeyPatch,
    exception: type[BaseException],
) -> None:
    def raise_exception(*_: object) -> None:
        raise exception

    recipient, cursor, ids = payments
    follower = devnet.client.follow_payments(recipient, cursor)
    with monkeypatch.context() as patch, pytest.raises(exception):
        patch.setattr(Event, "from_json", raise_exception)
        follower.receive_event(timeout=180)
    assert follower.receive_event(timeout=180).outcome.id == ids[0]


def test_nginx_configuration_admits_the_url_of_512_addresses() -> None:
    servers = (ROOT_DIRECTORY / "deploy/nginx.conf").read_text().split("\nserver {")[1:]
    for server in servers:
        match = re.search(r"large_client_header_buffers \d+ (\d+)k;", server)
        assert match and int(match[1]) * 1024 > 512 * len(create_address() + "%2C") + 100


def test_fee_payer_receives_no_instruction_of_other_accounts(devnet: Devnet) -> None:
    client, recipient, cursor = devnet.client, create_address(), devnet.client.get_latest_cursor()
    wallet = Wallet(client, devnet.keys[1], fee_payer=devnet.keys[0])
    outcome = wallet.create_hold(Transfer(recipient, "USD", 1), 5, idempotency_key=recipient)
    for address, expected_count in [(recipient, 1), (devnet.keys[0].address, 0)]:
        event = next(event for event in client.follow_events(address, cursor) if event.outcome.id == outcome.id)
        assert len(event.instructions) == expected_count
    client.wait_for_resolution(wallet.address, outcome)
