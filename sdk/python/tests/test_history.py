"""A search reads all the history that it covers, or fails."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from typing import Any
from urllib.parse import parse_qs, urlsplit

import pytest
import urllib3

from devnet import Devnet, create_address, run_command
from nilvara import Account, Client, InvalidInputError, RejectedError, RequestError, Transfer, UnresolvedError, Wallet
from nilvara._guard import Guard
from nilvara._payment_key import hash_idempotency_key
from nilvara._shared_lane import MAX_HEAD_LENGTH, fetch_lane_head
from nilvara.transaction import sign_transaction


@contextmanager
def run_proxy(devnet: Devnet, rewrite_response: Callable[[str, Any], Any]) -> Iterator[str]:
    """Yields the URL of a proxy of node 0. `rewrite_response` receives each request's path and the node's JSON body."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            url, headers = devnet.urls[0] + self.path, dict(self.headers)
            response = urllib3.request(self.command, url, body=body, headers=headers, timeout=180)
            # A slow block on a busy machine must not change a test's result.
            document = rewrite_response(self.path, response.json() | {"withheld_reason": None})
            with suppress(ConnectionError):
                self.send_response_only(400 if document.get("error") else response.status)
                self.end_headers()
                self.wfile.write(json.dumps(document).encode())

        def do_POST(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def create_refusal(code: str) -> dict[str, Any]:
    return {"error": {"code": code, "message": code, "retryable": False}}


def send_payment(devnet: Devnet) -> str:
    """Returns the recipient of a payment that is final on node 0."""
    transfer = Transfer(create_address(), "USD", 1, "INV-7")
    Wallet(Client(devnet.urls[0]), devnet.keys[1], 171).send_transfer(transfer)
    return transfer.recipient


def send_rejected_payment(devnet: Devnet, idempotency_key: str) -> str:
    transfer = Transfer(create_address(), "USD", 2**57, "INV-7")
    with pytest.raises(RejectedError) as rejection:
        Wallet(Client(devnet.urls[0]), devnet.keys[1]).send_transfer(transfer, idempotency_key=idempotency_key)
    return rejection.value.status.id


def test_find_denies_nothing_if_the_node_lacks_the_height_of_its_wait(devnet: Devnet) -> None:
    send_payment(devnet)
    accounts: list[Any] = []

    def simulate_failover(path: str, document: Any) -> Any:
        """Only the two account requests of the wait see blocks above the first height."""
        to_heights = parse_qs(urlsplit(path).query).get("to_height")
        if to_heights and int(to_heights[0]) > accounts[0]["height"]:
            return create_refusal("not_found")
        if "balances" not in document:
            return document
        accounts.append(document)
        return document | {"height": document["height"] + 1000} if len(accounts) in (2, 3) else accounts[0]

    with run_proxy(devnet, simulate_failover) as url:
        run_command("find", create_address(), "--reference", "INV-7", "--node", url, expected_exit_code=3)
    assert len(accounts) >= 3


def test_search_on_a_successor_needs_a_final_match_or_from_height(devnet: Devnet) -> None:
    client, recipient = Client(devnet.urls[0]), send_payment(devnet)
    client.genesis.is_successor = True
    with pytest.raises(UnresolvedError, match="replaced"):
        client.find_transfers(recipient, "INV-8")
    assert not client.find_transfers(recipient, "INV-8", from_height=1).events
    assert len(client.find_transfers(recipient, "INV-7").events) == 1


def test_from_height_above_the_chain_is_an_error(devnet: Devnet) -> None:
    with pytest.raises(InvalidInputError, match="from_height is 1000000, expected at most"):
        devnet.client.find_transfers(create_address(), "INV-7", from_height=1_000_000)


def test_latest_cursor_needs_a_node_whose_finality_advances(devnet: Devnet) -> None:
    send_payment(devnet)
    freshness = {"final_height": 0, "withheld_reason": "insufficient_signers"}
    with run_proxy(devnet, lambda _, document: document | freshness) as url:
        with pytest.raises(RequestError, match="insufficient_signers"):
            Client(url, failover_timeout=0).get_latest_cursor()
        assert not Client([url, *devnet.urls]).get_latest_cursor().startswith("1-")


def test_search_waits_for_a_lagging_archive_node(devnet: Devnet) -> None:
    recipient, request_indexes = send_payment(devnet), count()

    def refuse_history(path: str, document: Any) -> Any:
        return create_refusal("history_unavailable") if "/history" in path else document

    def delay_history(path: str, document: Any) -> Any:
        return document | {"final_height": 0} if "/history" in path and next(request_indexes) < 4 else document

    with run_proxy(devnet, refuse_history) as pruned_url, run_proxy(devnet, delay_history) as archive_url:
        assert len(Client([pruned_url, archive_url]).find_transfers(recipient, "INV-7").events) == 1
        with pytest.raises(RequestError) as refusal:
            Client(pruned_url).find_transfers(recipient, "INV-7")
        assert (refusal.value.code, refusal.value.is_retryable) == ("history_unavailable", False)


@pytest.mark.parametrize(("is_retryable", "message"), [(False, "no node stores"), (True, "the timeout has passed")])
def test_cancellation_is_unknown_if_a_slot_below_the_read_height_is_pruned(
    devnet: Devnet, is_retryable: bool, message: str
) -> None:
    """The refusal is retryable beside an unreachable node. It ends at `recovery_time`, before the failover timeout."""
    send_payment(devnet)
    key, target_id = devnet.keys[1], send_rejected_payment(devnet, f"pruned lane {is_retryable}")
    recovery_time = time.monotonic() + 30

    def refuse_old_slots(path: str, document: Any) -> Any:
        from_heights = parse_qs(urlsplit(path).query).get("from_height")
        refusal = {"error": {"code": "history_unavailable", "message": "pruned", "retryable": is_retryable}}
        return refusal if from_heights and int(from_heights[0]) < 2 and time.monotonic() < recovery_time else document

    with run_proxy(devnet, refuse_old_slots) as url, pytest.raises(UnresolvedError, match=f"funds, but {message}"):
        Account(Client(url, failover_timeout=60), key.address).cancel_transaction(target_id, key, timeout=5)
    assert time.monotonic() < recovery_time, "the retries have continued after the timeout"


def test_cancellation_retries_no_request_before_its_waits_after_the_timeout(devnet: Devnet) -> None:
    key, target_id = devnet.keys[1], send_rejected_payment(devnet, "syncing node")
    recovery_time = time.monotonic() + 30

    def report_syncing(path: str, document: Any) -> Any:
        is_syncing = "/accounts/" in path and time.monotonic() < recovery_time
        return create_refusal("syncing") if is_syncing else document

    with run_proxy(devnet, report_syncing) as url, pytest.raises(RequestError, match="syncing"):
        Account(Client(url, failover_timeout=60), key.address).cancel_transaction(target_id, key, timeout=5)


@pytest.mark.parametrize("has_nonce", [True, False])
def test_cancellation_reports_an_attempt_at_the_start_of_a_long_lane(devnet: Devnet, has_nonce: bool) -> None:
    client, key, transfer = Client(devnet.urls[0]), devnet.keys[1], Transfer(create_address(), "USD", 1)
    idempotency_key = f"long lane {has_nonce}"
    wallet, (lane, nonce) = Wallet(client, key), hash_idempotency_key(idempotency_key)
    paid_id = wallet.send_transfer(transfer, idempotency_key=idempotency_key).id
    first_sequence = fetch_lane_head(client.pool, key.address, lane).next_sequence
    operations = [transfer._replace(amount=2**57).to_operation(client.genesis)]
    transactions = [
        sign_transaction(client.genesis, key, lane, sequence, 2**64 - 1, operations, other_nonce)
        for sequence, other_nonce in enumerate([7] * MAX_HEAD_LENGTH + [nonce if has_nonce else None], first_sequence)
    ]
    wallet.settle_transactions(transactions)
    with run_proxy(devnet, lambda _, document: document) as url, pytest.raises(UnresolvedError, match=paid_id):
        Account(Client(url), key.address).cancel_transaction(transactions[-1].id, key)


def test_cancellation_reports_a_stored_attempt_below_the_read_height_of_its_target(devnet: Devnet) -> None:
    client, key, transfer = Client(devnet.urls[0]), devnet.keys[1], Transfer(create_address(), "USD", 1)
    paid = Wallet(client, key).send_transfer(transfer, idempotency_key="skipped attempt")
    lane, nonce = hash_idempotency_key("skipped attempt")
    head = fetch_lane_head(client.pool, key.address, lane)
    # A signer with a `from_height` above `paid` writes this guard. The amount makes the ledger reject the target.
    overdraft = Transfer(transfer.recipient, "USD", 2**57).to_operation(client.genesis)
    operations = [overdraft, Guard(head.final_height, []).to_operation()]
    target = sign_transaction(client.genesis, key, lane, head.next_sequence, 2**60, operations, nonce)
    assert Wallet(client, key).settle_transactions([target])[0].reason == "insufficient_funds"
    with run_proxy(devnet, lambda _, document: document) as url, pytest.raises(UnresolvedError, match=paid.id):
        Account(Client(url), key.address).cancel_transaction(target.id, key)


def test_cancellation_scans_each_lock_if_the_node_refuses_a_list(devnet: Devnet) -> None:
    key, target_id = devnet.keys[1], send_rejected_payment(devnet, "single lock")
    refused_locks, scanned_locks = set[str](), set[str]()

    def refuse_lock_lists(path: str, document: Any) -> Any:
        locks = [lock for text in parse_qs(urlsplit(path).query).get("lock", []) for lock in text.split(",")]
        (refused_locks if len(locks) > 1 else scanned_locks).update(locks)
        return create_refusal("malformed_request") if len(locks) > 1 else document

    with run_proxy(devnet, refuse_lock_lists) as url:
        assert Account(Client(url), key.address).cancel_transaction(target_id, key).is_cancelled
        assert refused_locks and scanned_locks == refused_locks
        scanned_locks.clear()
        run_command("cancel", target_id, "--key", devnet.key_files[1], "--node", url)
        assert scanned_locks == refused_locks


def test_keyed_payment_retries_no_history_request_after_its_timeout(devnet: Devnet) -> None:
    transfer, refused_paths = Transfer(create_address(), "USD", 1), []
    Wallet(Client(devnet.urls[0]), devnet.keys[1]).send_transfer(transfer, idempotency_key="deadline")

    def refuse_lane_history(path: str, document: Any) -> Any:
        if "from_sequence" not in path:
            return document
        refused_paths.append(path)
        return {"error": {"code": "history_unavailable", "message": "pruned", "retryable": True}}

    with run_proxy(devnet, refuse_lane_history) as url, pytest.raises(UnresolvedError):
        Wallet(Client(url), devnet.keys[1]).send_transfer(transfer, idempotency_key="deadline", timeout=0)
    assert len(refused_paths) == 1
