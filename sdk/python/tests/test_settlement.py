"""The SDK against a real devnet. Each test uses lanes and recipients of its own."""

import json
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path

import pytest

from devnet import LARGE_AMOUNT, Devnet, create_address, run_command, wait_for_all_nodes
from generate_vectors import FEE_PAYER, build_offer
from nilvara import (
    Client,
    Genesis,
    InvalidInputError,
    Offer,
    RejectedError,
    RequestError,
    SecretKey,
    Transaction,
    Transfer,
    UnresolvedError,
    VerificationError,
    Wallet,
    verify_receipt,
)
from nilvara.transaction import sign_transaction
from servers import Request, run_server


@contextmanager
def run_faulty_proxy(node_url: str) -> Iterator[str]:
    """Forwards each request, but drops the response to a POST request, and ends a stream inside its second event."""

    def handle_request(request: Request) -> None:
        with request.forward_to(node_url, preload_content=False) as response:
            if request.command == "POST":
                return
            request.send_response_only(response.status)
            request.end_headers()
            event_count = 0
            for line in response:
                request.wfile.write(line[:40] if event_count == 2 else line)
                if event_count == 2:
                    return
                event_count += line == b"event: outcome\n"

    with run_server(handle_request) as url:
        yield url


def test_example_pays_and_the_cli_verifies_its_receipt(devnet: Devnet, tmp_path: Path) -> None:
    script, recipient = Path(__file__).parents[1] / "examples/pay_invoice.py", create_address()
    arguments = [",".join(devnet.urls), devnet.key_files[0], recipient, LARGE_AMOUNT, "invoice 7"]
    subprocess.run([sys.executable, script, *arguments], cwd=tmp_path, check=True)
    assert devnet.client.get_balances(recipient)["USD"] == Decimal(LARGE_AMOUNT)
    [path] = tmp_path.glob("receipt-*.json")
    output = run_command("receipt", "verify", path, "--genesis", devnet.directory / "genesis.json", "--json")
    assert json.loads(output)["transfers"][0]["amount"] == str(2**53 + 1)


def test_threads_share_a_wallet_and_wait_for_the_smallest_risk(devnet: Devnet) -> None:
    wallet, transfer, statuses = Wallet(devnet.client, devnet.keys[0], 1), Transfer(create_address(), "USD", 1), []
    with ThreadPoolExecutor(9) as executor:
        overdraft = executor.submit(wallet.send_transfer, transfer._replace(amount=10**17))
        options = {"max_risk": 1e-9, "on_status": statuses.append}
        outcomes = list(executor.map(lambda _: wallet.send_transfer(transfer, **options), range(8)))
    assert all(outcome.risk.risk <= 1e-9 and outcome.risk.attacker_share == 0.25 for outcome in outcomes)
    assert any(status.status == "pending" and status.reason for status in statuses)
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 8
    with pytest.raises(RejectedError, match="insufficient_funds") as rejection:
        overdraft.result()
    with pytest.raises(VerificationError, match="rejected"):
        devnet.client.get_receipt(rejection.value.status.id)


def test_lost_responses_and_broken_streams_repeat_nothing(devnet: Devnet) -> None:
    recipient, cursor = create_address(), devnet.client.get_latest_cursor()
    transfers = [Transfer(recipient, "EUR", "0.01", str(index)) for index in range(1000)]
    with run_faulty_proxy(devnet.urls[0]) as proxy_url:
        wallet = Wallet(Client([proxy_url, devnet.urls[1]]), devnet.keys[0], 2)
        overdraft = wallet.sign_transfers([Transfer(recipient, "EUR", 10**17)])
        outcomes = wallet.settle_transactions(overdraft + wallet.sign_transfers(transfers, 256))
        assert [outcome.status for outcome in outcomes] == ["rejected"] + ["final"] * 4
        follower = Client([proxy_url, devnet.urls[2]]).follow_payments(recipient, cursor)
        events = [follower.receive_event(timeout=180) for _ in range(4)]
    assert [leg.reference for event in events for leg in event.transfers] == list(map(str, range(1000)))
    with pytest.raises(TimeoutError):
        follower.receive_event(timeout=0)
    assert next(devnet.client.follow_payments(recipient, events[2].cursor)).cursor == events[3].cursor
    assert devnet.client.get_balances(recipient)["EUR"] == 10


def test_restarted_wallet_fills_the_gap_and_resends(devnet: Devnet) -> None:
    client, transfer = devnet.client, Transfer(create_address(), "USD", 1)
    lost, stored = Wallet(client, devnet.keys[0], 3).sign_transfers([transfer] * 2)
    with pytest.raises(UnresolvedError, match="timeout") as failure:
        Wallet(client, devnet.keys[0], 3).settle_transactions([stored], timeout=0)
    assert failure.value.transactions == [stored]
    wallet = Wallet(client, devnet.keys[0], 3)
    assert wallet.settle_transactions([Transaction.from_hex(stored.to_hex(), client.genesis)])[0].is_final
    assert [status.reason for status in wallet.settle_transactions([lost, stored])] == ["conflict", None]
    assert client.get_transaction(stored.id).is_final
    assert client.get_balances(transfer.recipient)["USD"] == 1


def test_exchange_settles_once_while_the_first_node_is_paused(devnet: Devnet) -> None:
    client = Client(devnet.urls[::-1])
    maker, taker = Wallet(client, devnet.keys[1]), Wallet(client, devnet.keys[2])
    text = maker.sign_offer(taker.address, pay=("USD", 108), receive=("EUR", 100)).to_json()
    offer = Offer.from_json(text, client.genesis)
    balances, anchor = client.get_balances(maker.address), client.advance_anchor()
    with pytest.raises(VerificationError, match="can accept"):
        maker.accept_offer(offer)
    os.kill(devnet.nodes[-1]["pid"], signal.SIGSTOP)
    try:
        outcome = taker.accept_offer(offer, on_status=lambda _: os.kill(devnet.nodes[-1]["pid"], signal.SIGCONT))
    finally:
        os.kill(devnet.nodes[-1]["pid"], signal.SIGCONT)
    assert taker.accept_offer(offer).position == outcome.position
    assert client.wait_for_outcomes([offer.compute_transaction_id()])[0].position == outcome.position
    assert client.get_balances(maker.address) == balances | {"USD": balances["USD"] - 108, "EUR": balances["EUR"] + 100}
    assert len(verify_receipt(client.get_receipt(outcome.id, anchor), anchor).transfers) == 2


def test_invalid_requests_name_the_cause_and_leave_no_gap(devnet: Devnet) -> None:
    wallet, transfer = Wallet(devnet.client, devnet.keys[0], 4), Transfer(create_address(), "USD", 1)
    with pytest.raises(InvalidInputError, match=r"transfers\[1\]: reference has 142 bytes"):
        wallet.sign_transfers([transfer, transfer._replace(reference="é" * 71)])
    with pytest.raises(InvalidInputError, match="max_risk"):
        wallet.send_transfer(transfer, max_risk=1e-31)
    assert wallet.sign_transfers([transfer])[0].sequence == 0
    with pytest.raises(UnresolvedError, match="fee"):
        Wallet(devnet.client, SecretKey(os.urandom(32))).send_transfer(transfer)
    with pytest.raises(RequestError, match="serves network"):
        Client(devnet.urls, Genesis(devnet.client.genesis.document | {"name": "other"})).get_latest_cursor()


def test_identical_payments_of_two_wallets_never_share_an_outcome(devnet: Devnet) -> None:
    wallets, transfer = (
        [Wallet(devnet.client, devnet.keys[0], 5) for _ in range(4)],
        Transfer(create_address(), "USD", 1),
    )
    outcomes = wallets[0].settle_transactions([wallet.sign_transfers([transfer])[0] for wallet in wallets])
    assert sorted(outcome.reason or outcome.status for outcome in outcomes) == ["conflict"] * 3 + ["final"]
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 1


def test_repeated_acceptance_that_reaches_no_node_is_unresolved(devnet: Devnet) -> None:
    maker = Wallet(devnet.client, devnet.keys[1])
    with run_faulty_proxy(devnet.urls[0]) as proxy_url:
        taker = Wallet(Client([proxy_url], failover_timeout=1), devnet.keys[2])
    offer = maker.sign_offer(taker.address, pay=("USD", 1), receive=("EUR", 1))
    outcome = Wallet(devnet.client, devnet.keys[2]).accept_offer(offer)
    with pytest.raises(UnresolvedError, match="no valid response") as failure:
        taker.accept_offer(offer)
    assert [status.id for status in failure.value.statuses] == [outcome.id]


def test_offer_of_another_network_is_refused(devnet: Devnet, genesis: Genesis) -> None:
    with pytest.raises(VerificationError, match="network_id"):
        Wallet(devnet.client, FEE_PAYER).accept_offer(build_offer(genesis))


def test_successor_denies_no_payment_of_its_predecessor(devnet: Devnet) -> None:
    client, key, transfer = Client(devnet.urls[:2]), devnet.keys[1], Transfer(create_address(), "USD", 1, "INV-7")
    predecessor = Genesis(client.genesis.document | {"name": "predecessor"})
    transaction = sign_transaction(predecessor, key, 480, 0, 1 << 40, [transfer.to_operation(predecessor)], 7)
    wallet = Wallet(client, key, 480)
    [outcome] = wallet.settle_transactions(wallet.sign_transfers([Transfer(create_address(), "USD", 1)]))
    wait_for_all_nodes(devnet, outcome)
    client.genesis.is_successor = True
    with pytest.raises(UnresolvedError, match="has replaced"):
        wallet.settle_transactions([transaction])
    with pytest.raises(UnresolvedError, match="has replaced"):
        client.find_transfers(key.address, "unpaid on a successor")
    assert not client.find_transfers(key.address, "unpaid on a successor", from_height=1).events
