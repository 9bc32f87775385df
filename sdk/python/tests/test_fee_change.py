"""The fees rise under this SDK and the command line."""

import json
import urllib.request
from decimal import Decimal
from pathlib import Path

from devnet import run_command, run_devnet, run_transfer, wait_until
from nilvara import Offer, Transfer, Wallet


def read_target_rate(url: str) -> int:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{url}/v1/network") as response:
        return int(json.load(response)["parameters"]["target_rate"])


def test_payments_continue_and_an_open_offer_settles(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 4) as devnet:
        client, recipient = devnet.client, devnet.keys[3].address
        maker, taker = Wallet(client, devnet.keys[0]), Wallet(client, devnet.keys[2])
        transfer = Transfer(recipient, "USD", 1)

        def sign_offer() -> Offer:
            return maker.sign_offer(taker.address, pay=("USD", 2), receive=("EUR", 1), idempotency_key="deal")

        offer, initial_balance = sign_offer(), client.get_balances(recipient)["USD"]
        for node in devnet.nodes:
            run_command("parameters", "approve", "--config", node["config_file"], "operation_fee=30", "block_version=5")
        # The last payments cross the boundary.
        payment_count = 0
        while client.get_prices().operation_fee != Decimal("0.00003"):
            assert maker.send_transfer(transfer, idempotency_key=str(payment_count), timeout=45).is_final
            payment_count += 1
        assert run_transfer(devnet, transfer)["status"] == "final"
        assert maker.settle_transactions(maker.sign_transfers([transfer]))[0].is_final
        assert client.get_balances(recipient)["USD"] == initial_balance + payment_count + 2

        (tmp_path / "offer.json").write_text(offer.to_json())
        view = json.loads(run_command("exchange", "show", tmp_path / "offer.json", "--node", devnet.urls[3], "--json"))
        assert not view["has_outdated_fee"]
        assert taker.accept_offer(offer).is_final


def test_payments_and_earlier_offers_settle_while_the_base_fee_is_high(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 4, "--target-rate", 5) as devnet:
        client, history_file = devnet.client, tmp_path / "history.jsonl"
        maker, taker = Wallet(client, devnet.keys[0]), Wallet(client, devnet.keys[2])
        offer = maker.sign_offer(taker.address, pay=("USD", 2), receive=("EUR", 1))
        options = ("--rate", 200, "--duration", "3s", "--history", history_file, "--json")
        assert json.loads(run_command("load", "--devnet", tmp_path / "devnet", *options))["pending_count"] == 0
        run_command("check-history", history_file)
        prices, initial_balance = client.get_prices(), client.get_balances(taker.address)["NIL"]
        assert prices.base_fee > 2 * prices.operation_fee
        transfer, outcome = Transfer(taker.address, "USD", 1), taker.accept_offer(offer)
        assert outcome.is_final and maker.send_transfer(transfer).is_final
        assert maker.settle_transactions(maker.sign_transfers([transfer]))[0].is_final
        charge = initial_balance - client.get_balances(taker.address)["NIL"]
        assert prices.operation_fee < charge < 2 * prices.base_fee

        for node in devnet.nodes:
            run_command("parameters", "approve", "--config", node["config_file"], "target_rate=1000")
        wait_until(lambda: read_target_rate(devnet.urls[0]) == 1000)
