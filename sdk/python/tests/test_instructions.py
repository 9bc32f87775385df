"""Queued transfers, trades and holds on a devnet, together with the CLI."""

import json
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import pytest

from devnet import Devnet, create_funded_keys, run_command, wait_for_all_nodes
from nilvara import (
    InvalidInputError,
    Offer,
    PaymentConflictError,
    RejectedError,
    Transfer,
    UnresolvedError,
    VerificationError,
    Wallet,
    verify_receipt,
)

DURATION = 3600
FUTURE_TIME = datetime(2200, 1, 1, tzinfo=UTC)


def test_instructions_on_a_devnet(devnet: Devnet, tmp_path: Path) -> None:
    """The checks run concurrently. Each has two accounts of its own, with 100 USD each."""
    checks = [check_offset_and_receipt, check_cancellation_and_expiry, check_trade, check_hold]
    wallets = [Wallet(devnet.client, key) for key in create_funded_keys(devnet, 2 * len(checks))]
    with ThreadPoolExecutor(len(checks)) as executor:
        for future in [executor.submit(check, devnet, tmp_path, wallets.pop(), wallets.pop()) for check in checks]:
            future.result()


def check_offset_and_receipt(devnet: Devnet, tmp_path: Path, sender: Wallet, recipient: Wallet) -> None:
    client = devnet.client
    transfer, cursor = Transfer(recipient.address, "USD", 1000), client.get_latest_cursor()
    queued = sender.queue_transfer(transfer, DURATION, idempotency_key="1")
    wait_for_all_nodes(devnet, queued)
    assert queued.status == "queued" and sender.queue_transfer(transfer, DURATION, idempotency_key="1").id == queued.id
    with pytest.raises(PaymentConflictError):
        sender.send_transfer(transfer, idempotency_key="1")
    with pytest.raises(VerificationError, match="moves no funds"):
        client.get_receipt(queued)
    with pytest.raises(UnresolvedError, match="is queued"):
        client.wait_for_resolution(sender.address, queued, timeout=0.1)
    page = client.list_instructions(sender.address)
    assert (page.positions["USD"].pay_in, page.instructions[0].legs[0].amount) == (900, 1000)

    recipient.queue_transfer(Transfer(sender.address, "USD", 950), DURATION, idempotency_key="1")
    outcome = client.wait_for_resolution(sender.address, queued)
    wait_for_all_nodes(devnet, outcome)
    assert outcome.is_final and client.get_balances(sender.address)["USD"] == 50
    assert next(client.follow_events(recipient.address, cursor)).instructions[0].status == "queued"
    event = next(client.follow_payments(recipient.address, cursor))
    assert (event.outcome.id, event.transfers[0].amount) == (outcome.id, 1000)
    (path := tmp_path / "receipt.json").write_text(client.get_receipt(outcome))
    assert verify_receipt(path.read_text(), client.genesis).transfers == event.transfers
    run_command("receipt", "verify", path, "--genesis", devnet.directory / "genesis.json")


def check_cancellation_and_expiry(devnet: Devnet, _: Path, sender: Wallet, recipient: Wallet) -> None:
    transfer = Transfer(recipient.address, "USD", 1)
    assert sender.queue_transfer(transfer, DURATION, not_before=FUTURE_TIME, idempotency_key="1").status == "queued"
    assert sender.cancel_payment("1")
    with pytest.raises(RejectedError, match="cancelled"):
        sender.queue_transfer(transfer, DURATION, not_before=FUTURE_TIME, idempotency_key="1")
    try:
        queued = sender.queue_transfer(transfer._replace(amount=1000), 3, idempotency_key="2")
        outcome = devnet.client.wait_for_resolution(sender.address, queued)
    except RejectedError as error:
        outcome = error.status
    assert outcome.status == "expired"


def check_trade(devnet: Devnet, tmp_path: Path, maker: Wallet, taker: Wallet) -> None:
    client = devnet.client
    offer = maker.sign_offer(taker.address, pay=("USD", 10), receive=("EUR", 9), is_binding=True, validity=DURATION)
    (path := tmp_path / "trade.json").write_text(offer.to_json())
    assert json.loads(run_command("exchange", "show", path, "--node", devnet.urls[0], "--json"))["is_authorized"]
    with pytest.raises(VerificationError):
        Offer.from_json(offer.to_json().replace('"version": 3', '"version": 2'), client.genesis)
    with pytest.raises(InvalidInputError, match="is_binding"):
        taker.accept_offer(offer)
    queued = taker.accept_offer(offer, is_binding=True)
    wait_for_all_nodes(devnet, queued)
    assert queued.status == "queued"
    with pytest.raises(UnresolvedError, match="void"):
        maker.cancel_payment(payment_id=offer.payment_id)
    assert maker.void_instruction(maker.address, payment_id=offer.payment_id).status == "queued"
    Wallet(client, devnet.keys[0]).send_transfer(Transfer(taker.address, "EUR", 9))
    outcome = client.wait_for_offer(offer)
    assert outcome.is_final and taker.accept_offer(offer, is_binding=True).id == outcome.id
    assert [leg.amount for leg in verify_receipt(client.get_receipt(outcome), client.genesis).transfers] == [10, 9]

    terms = {"pay": ("USD", 1), "receive": ("EUR", 1), "is_binding": True, "not_before": FUTURE_TIME}
    offer = maker.sign_offer(taker.address, **terms, idempotency_key="forward")
    wait_for_all_nodes(devnet, taker.accept_offer(offer, is_binding=True))
    statuses = [wallet.void_instruction(maker.address, "forward").status for wallet in (taker, maker)]
    assert (statuses[0], client.wait_for_offer(offer).status) == ("queued", "cancelled")

    offer = maker.sign_offer(taker.address, **terms, acceptance_period=1)
    assert client.wait_for_offer(offer).status == "expired"
    with pytest.raises(RejectedError, match="expired"):
        taker.accept_offer(offer, is_binding=True)


def check_hold(devnet: Devnet, _: Path, sender: Wallet, recipient: Wallet) -> None:
    client = devnet.client
    hold = sender.create_hold(Transfer(recipient.address, "USD", 80), DURATION, idempotency_key="1")
    wait_for_all_nodes(devnet, hold)
    with pytest.raises(RejectedError, match="insufficient_funds"):
        sender.send_transfer(Transfer(recipient.address, "USD", 21))
    with pytest.raises(RejectedError, match="instruction_unavailable"):
        sender.void_instruction(sender.address, "1")
    with pytest.raises(InvalidInputError, match="currency is USD"):
        recipient.post_hold(sender.address, "1", funds=("EUR", "30.5"))
    assert len({recipient.post_hold(sender.address, "1", funds=("USD", "30.5")).id for _ in range(2)}) == 1
    receipt = client.get_receipt(client.wait_for_resolution(sender.address, hold))
    assert verify_receipt(receipt, client.genesis).transfers[0].amount == Decimal("30.5")
    assert sender.post_hold(sender.address, "1", funds=("USD", "30.5")).is_final
    assert sender.get_payment("1").posted_amount == 3_050
    with pytest.raises(RejectedError, match="instruction_unavailable"):
        recipient.post_hold(sender.address, "1", funds=("USD", 31))
