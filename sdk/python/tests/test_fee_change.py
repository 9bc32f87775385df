"""The signers raise `operation_fee` under this SDK and the command line."""

import json
from decimal import Decimal
from pathlib import Path

import pytest

from devnet import run_command, run_devnet, run_transfer
from nilvara import Offer, Transfer, UnresolvedError, Wallet


def test_payments_continue_and_an_open_offer_is_refused(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 4) as devnet:
        client, recipient = devnet.client, devnet.keys[3].address
        maker, taker = Wallet(client, devnet.keys[0]), Wallet(client, devnet.keys[2])
        transfer = Transfer(recipient, "USD", 1)

        def sign_offer() -> Offer:
            return maker.sign_offer(taker.address, pay=("USD", 2), receive=("EUR", 1), idempotency_key="deal")

        offer, initial_balance = sign_offer(), client.get_balances(recipient)["USD"]
        for node in devnet.nodes:
            run_command("parameters", "approve", "--config", node["config_file"], "operation_fee=30", "block_version=4")
        # The last payments cross the boundary.
        payment_count = 0
        while client.get_prices().operation_fee != Decimal("0.00003"):
            assert maker.send_transfer(transfer, idempotency_key=str(payment_count), timeout=45).is_final
            payment_count += 1
        assert run_transfer(devnet, transfer)["status"] == "final"
        assert maker.settle_transactions(maker.sign_transfers([transfer]))[0].is_final
        assert client.get_balances(recipient)["USD"] == initial_balance + payment_count + 2

        with pytest.raises(UnresolvedError, match="does not match the operation_fee of 30"):
            taker.accept_offer(offer)
        (tmp_path / "offer.json").write_text(offer.to_json())
        view = json.loads(run_command("exchange", "show", tmp_path / "offer.json", "--node", devnet.urls[3], "--json"))
        assert view["has_outdated_fee"]
        assert taker.accept_offer(sign_offer()).is_final
