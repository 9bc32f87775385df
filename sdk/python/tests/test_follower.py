"""A follower delivers every payment or raises an error."""

import io
import json
import re
from collections.abc import Iterator
from itertools import cycle, repeat
from typing import Any

import pytest
from urllib3 import HTTPResponse

from devnet import ROOT_DIRECTORY, Devnet, create_address
from nilvara import Client, RequestError, Transfer, Wallet
from nilvara._nodes import Node
from nilvara.status import Event

REPLACED_BODY = json.dumps({"error": {"code": "network_replaced", "message": "see outcomes.csv", "retryable": False}})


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


def test_adopted_block_is_an_error_although_only_one_node_refuses(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    # No node has finalized this height.
    cursor = f"{10**9}-0-{devnet.client.genesis.network_id[:4].hex()}"
    refuse_streams(monkeypatch, repeat((410, REPLACED_BODY), 1))
    with pytest.raises(RequestError, match="outcomes"):
        Client(devnet.urls).follow_payments(create_address(), cursor).receive_event(timeout=10)


def test_retired_node_does_not_end_a_follower_of_a_live_network(
    devnet: Devnet, payments: tuple[str, str, list[str]], monkeypatch: pytest.MonkeyPatch
) -> None:
    recipient, cursor, ids = payments
    refuse_streams(monkeypatch, repeat((410, REPLACED_BODY), 1))
    assert Client(devnet.urls).follow_payments(recipient, cursor).receive_event(timeout=180).outcome.id == ids[0]


def test_follower_of_the_sender_delivers_no_padding(devnet: Devnet) -> None:
    client = devnet.client
    payer, sender = (Wallet(client, key, 124) for key in devnet.keys[1:3])
    follower, reference = client.follow_payments(sender.address, client.get_latest_cursor()), "guard 0123456789abcdef"
    # Only the first transfer has both the sender and the reference of a padding.
    transfers = [Transfer(sender.address, "USD", "0.01", text) for text in (reference, "own")]
    [own] = sender.settle_transactions(sender.sign_transfers(transfers, transfers_per_transaction=2))
    other = payer.send_transfer(transfers[0])
    references = {}
    while other.id not in references:
        event = follower.receive_event(timeout=180)
        references[event.outcome.id] = [transfer.reference for transfer in event.transfers]
    assert (references[own.id], references[other.id]) == (["own"], [reference])


def test_pruned_block_is_an_error_if_the_other_node_is_retired(
    devnet: Devnet, payments: tuple[str, str, list[str]], monkeypatch: pytest.MonkeyPatch
) -> None:
    recipient, cursor, _ = payments
    pruned_body = json.dumps({"error": {"code": "history_unavailable", "message": "pruned", "retryable": False}})
    refuse_streams(monkeypatch, cycle([(410, REPLACED_BODY), (410, pruned_body)]))
    with pytest.raises(RequestError, match="pruned"):
        Client([devnet.urls[0]] * 2, failover_timeout=1).follow_payments(recipient, cursor).receive_event(timeout=60)


def test_follower_skips_only_the_padding_of_a_row(devnet: Devnet) -> None:
    wallet, other_address = Wallet(devnet.client, devnet.keys[1], 121), create_address()
    cursor, padding = (
        devnet.client.get_latest_cursor(),
        Transfer(wallet.address, "USD", "0.01", "guard 0123456789abcdef"),
    )
    payments = [
        padding._replace(recipient=other_address),
        padding._replace(reference="guard duty"),
        padding._replace(amount=600),
    ]
    transactions = wallet.sign_transfers([padding]) + wallet.sign_transfers([padding, *payments], 4)
    wallet.settle_transactions(transactions)
    event = devnet.client.follow_payments([wallet.address, other_address], cursor).receive_event(timeout=180)
    received = [(transfer.recipient, transfer.reference) for transfer in event.transfers]
    assert received == [(payment.recipient, payment.reference) for payment in payments]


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
