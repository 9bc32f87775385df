"""Queued transfers, trades and holds on a devnet, together with the CLI."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest

from devnet import Devnet, create_funded_keys, run_command, wait_for_all_nodes, wait_until
from nilvara import (
    Account,
    Client,
    Decision,
    Draft,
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
from nilvara._batch import HOLD_TAG, Payment, derive_payment_id, encode_instruction
from nilvara._payment_call import LedgerHead
from servers import create_refusal, run_proxy

DURATION = 3600
FUTURE_TIME = datetime(2200, 1, 1, tzinfo=UTC)


def test_instructions_on_a_devnet(devnet: Devnet, tmp_path: Path) -> None:
    """The checks run concurrently. Each has two accounts of its own, with 100 USD each."""
    checks = [check_offset_and_receipt, check_cancellation_and_expiry, check_trade, check_hold]
    checks += [check_reused_hold_id, check_second_trade_offer, check_command_line_drafts, check_failure_after_void]
    checks += [check_node_that_cannot_tell_reuse]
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
    path = tmp_path / "consent.json"
    target = ["--sender", maker.address, "--payment-id", offer.payment_id, "--posted-minor-units", "0"]
    run_command("draft", "decide", *target, "--account", taker.address, "--output", path, "--devnet", devnet.directory)
    with pytest.raises(UnresolvedError, match="the other party"):
        Account(client, taker.address).submit_draft(Draft.from_json(path.read_text()).add_signature(taker._key, client))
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


def check_reused_hold_id(devnet: Devnet, _: Path, sender: Wallet, recipient: Wallet) -> None:
    client, terms = devnet.client, Transfer(recipient.address, "USD", 10).to_operation(devnet.client.genesis)
    deadline_ms = round((time.time() + DURATION) * 1000)
    hold = Payment(derive_payment_id("1"), deadline_ms, encode_instruction(HOLD_TAG + terms[1:], 0))

    def queue_hold() -> None:
        """Signs the id without looking it up."""
        head = LedgerHead(client.list_instructions(sender.address).height, 0, client.pool.operation_fee)
        transaction = sender._engine.sign_payments([hold], head)
        client.pool.fetch_from_any("transactions", body={"transaction": transaction.to_hex()})
        wait_until(lambda: client.list_instructions(recipient.address).instruction_count == 1)

    for expected_balance in (110, 120):
        queue_hold()
        wait_for_all_nodes(devnet, recipient.post_hold(sender.address, "1", funds=("USD", 10)))
        assert client.get_balances(recipient.address)["USD"] == expected_balance
    queue_hold()
    assert recipient.void_instruction(sender.address, "1").status == "cancelled"
    with pytest.raises(PaymentConflictError):
        recipient.post_hold(sender.address, "1", funds=("USD", 10))


def check_second_trade_offer(devnet: Devnet, _: Path, maker: Wallet, taker: Wallet) -> None:
    terms = {"pay": ("USD", 10), "receive": ("EUR", 9), "is_binding": True, "idempotency_key": "1"}
    first, second = (maker.sign_offer(taker.address, **terms) for _ in range(2))
    wait_for_all_nodes(devnet, taker.accept_offer(first, is_binding=True))
    with pytest.raises(RejectedError, match="duplicate"):
        taker.accept_offer(second, is_binding=True)
    Wallet(devnet.client, devnet.keys[0]).send_transfer(Transfer(taker.address, "EUR", 9))
    wait_for_all_nodes(devnet, devnet.client.wait_for_offer(first))
    assert [devnet.client.wait_for_offer(offer).status for offer in (first, second)] == ["final", "rejected"]


def check_command_line_drafts(devnet: Devnet, tmp_path: Path, sender: Wallet, recipient: Wallet) -> None:
    def prepare_draft(wallet: Wallet, command: str) -> Draft:
        path = tmp_path / f"{command.split()[0]}-draft.json"
        run_command(
            "draft", *command.split(), "--account", wallet.address, "--output", path, "--devnet", devnet.directory
        )
        return Draft.from_json(path.read_text())

    def submit_draft(wallet: Wallet, draft: Draft) -> str:
        outcome = Account(devnet.client, wallet.address).submit_draft(draft.add_signature(wallet._key, devnet.client))
        wait_for_all_nodes(devnet, outcome)
        return outcome.status

    queued = prepare_draft(sender, f"transfer --to {recipient.address} --amount 999 --asset USD --queue 1h")
    assert (queued.action, submit_draft(sender, queued)) == ("queued_transfer", "queued")
    assert submit_draft(sender, prepare_draft(sender, f"cancel --payment-id {queued.payment_id}")) == "cancelled"
    id = sender.create_hold(Transfer(recipient.address, "USD", 1), DURATION, idempotency_key="1").payment_id
    post = prepare_draft(recipient, f"decide --sender {sender.address} --payment-id {id} --posted-minor-units 70")
    assert (post.decision, submit_draft(recipient, post)) == (Decision(sender.address, id, 70), "final")

    queued.body.payments[0] = queued.body.payments[0]._replace(secondary_id=bytes(16))
    queued.sender_approvals.clear()
    with pytest.raises(VerificationError, match="does not match the body"):
        Draft.from_json(queued.to_json())


def check_failure_after_void(devnet: Devnet, _: Path, sender: Wallet, recipient: Wallet) -> None:
    sender.create_hold(Transfer(recipient.address, "USD", 1), DURATION, idempotency_key="1")

    def refuse_sender(path: str, document: object) -> object:
        return create_refusal("malformed_request") if f"accounts/{sender.address}/payments" in path else document

    with run_proxy(devnet.urls[0], refuse_sender) as url, pytest.raises(UnresolvedError, match="cannot look"):
        Wallet(Client(url), recipient._key).void_instruction(sender.address, "1")


def check_node_that_cannot_tell_reuse(devnet: Devnet, _: Path, sender: Wallet, recipient: Wallet) -> None:
    sender.create_hold(Transfer(recipient.address, "USD", 1), DURATION, idempotency_key="1")

    def remove_field(_: str, document: Any) -> Any:
        for status in document.get("results", []):
            status.pop("is_reuse_checked", None)
        return document

    with run_proxy(devnet.urls[0], remove_field) as url:
        wallet = Wallet(Client(url), recipient._key)
        assert wallet.post_hold(sender.address, "1", funds=("USD", 1)).is_final
        with pytest.raises(UnresolvedError, match="cannot tell"):
            wallet.post_hold(sender.address, "1", funds=("USD", 1))
