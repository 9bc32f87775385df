"""Payments with idempotency keys on a devnet, across nodes, threads and the command line."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from devnet import Devnet, create_address, create_funded_keys, run_command, run_transfer, wait_for_all_nodes
from nilvara import (
    Client,
    InvalidInputError,
    PaymentConflictError,
    RejectedError,
    RequestError,
    SecretKey,
    SigningPolicy,
    Transfer,
    UnresolvedError,
    VerificationError,
    Wallet,
    verify_receipt,
)
from nilvara._address import format_address
from nilvara._batch import Payment, create_batch, derive_payment_id
from nilvara.transaction import sign_batch


def test_each_key_pays_once_through_all_nodes_and_the_command_line(devnet: Devnet) -> None:
    transfer, keys = Transfer(create_address(), "USD", 1), ["once-1", "once-2"]
    wallets = [Wallet(Client(url), devnet.keys[1]) for url in devnet.urls]
    with ThreadPoolExecutor(16) as executor:
        calls = [
            [executor.submit(wallet.send_transfer, transfer, idempotency_key=key) for wallet in wallets * 2]
            for key in keys
        ]
    for key, futures in zip(keys, calls, strict=True):
        view = run_transfer(devnet, transfer, "--idempotency-key", key)
        assert {(future.result().id, future.result().payment_id) for future in futures} == {
            (view["id"], view["payment_id"])
        }
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 2
    with pytest.raises(PaymentConflictError, match="different payment"):
        wallets[0].send_transfer(transfer._replace(amount=2), idempotency_key=keys[0])


def test_concurrent_calls_with_one_key_and_two_amounts_pay_one(devnet: Devnet) -> None:
    wallet, recipient = Wallet(devnet.client, devnet.keys[1]), create_address()
    calls = {
        amount: wallet.start_transfer(Transfer(recipient, "USD", amount), idempotency_key="two") for amount in (5, 7)
    }
    [paid_amount] = [amount for amount, call in calls.items() if not call.exception()]
    assert isinstance(calls[12 - paid_amount].exception(), PaymentConflictError)
    assert devnet.client.get_balances(recipient)["USD"] == paid_amount


def test_futures_share_batches_and_a_repetition_pays_nothing(devnet: Devnet) -> None:
    wallet, recipient = Wallet(devnet.client, devnet.keys[1]), create_address()
    transfers = {f"many-{index}": Transfer(recipient, "USD", "0.01", str(index)) for index in range(600)}
    futures = {key: wallet.start_transfer(transfer, idempotency_key=key) for key, transfer in transfers.items()}
    outcomes = {key: future.result() for key, future in futures.items()}
    assert len({outcome.id for outcome in outcomes.values()}) < 100
    repetition = wallet.send_transfers(transfers)
    assert all(repetition[key].position == outcome.position for key, outcome in outcomes.items())
    with pytest.raises(UnresolvedError, match=r"1 of 2 payments.*'many-0'.*different payment") as failure:
        wallet.send_transfers({"many-0": transfers["many-1"], "many-600": transfers["many-1"]})
    assert failure.value.statuses[1].is_final
    with pytest.raises(InvalidInputError, match=r"transfers\['b'\]"):
        wallet.send_transfers({"a": transfers["many-1"], "b": Transfer(recipient, "USD", 0)})
    assert devnet.client.get_balances(recipient)["USD"] == Decimal("6.01")


def test_receipts_and_followers_show_only_the_settled_payments_of_a_batch(devnet: Devnet, tmp_path: Path) -> None:
    client, key, recipient = Client(devnet.urls[0]), devnet.keys[1], create_address()
    wallet, cursor, checked_height = Wallet(client, key), client.get_latest_cursor(), client.pool.get_recent_height()
    amounts = {"skipped": 1, "settled": 2, "rejected": 10**17, "last": 4}
    transfers = {name: Transfer(recipient, "USD", amount, name) for name, amount in amounts.items()}
    wallet.send_transfer(transfers["skipped"], idempotency_key="skipped")
    payments = [
        Payment(derive_payment_id(name), None, transfers[name].to_operation(client.genesis)) for name in amounts
    ]
    batch = create_batch(key.account_key, None, checked_height, payments, client.genesis.operation_fee, 1)
    wallet.settle_transactions([sign_batch(client.genesis, batch, key)])

    follower = client.follow_payments(recipient, cursor)
    events = [follower.receive_event(timeout=180) for _ in range(2)]
    assert [[leg.reference for leg in event.transfers] for event in events] == [["skipped"], ["settled", "last"]]
    own_events = client.follow_events(key.address, events[0].cursor)
    own_event = next(event for event in own_events if event.outcome.id == batch.compute_id())
    assert [payment.status for payment in own_event.payments] == ["final", "rejected", "final"]

    outcome = wallet.get_payment("settled")
    (path := tmp_path / "receipt.json").write_text(client.get_receipt(outcome.id))
    [leg] = verify_receipt(path.read_text(), client.genesis).transfers
    assert (leg.amount, leg.payment_id) == (2, outcome.payment_id)
    output = run_command("receipt", "verify", path, "--genesis", devnet.directory / "genesis.json", "--json")
    assert [view["reference"] for view in json.loads(output)["transfers"]] == ["settled"]
    with pytest.raises(VerificationError, match="has 4 payments"):
        client.get_receipt(batch.compute_id())
    for index in (0, 2):
        document, payment = json.loads(path.read_text()), payments[index]
        name = list(amounts)[index]
        fields = {"payment_id": payment.id.hex(), "amount": str(100 * amounts[name]), "reference": name}
        document["summary"]["transfers"][0] |= {"operation_index": index, **fields}
        with pytest.raises(VerificationError, match="rejected or skipped"):
            verify_receipt(json.dumps(document), client.genesis)


def test_rejected_key_can_be_paid_later_and_a_cancelled_one_never(devnet: Devnet) -> None:
    wallet, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1)
    with pytest.raises(RejectedError, match="insufficient_funds"):
        wallet.send_transfer(transfer._replace(amount=10**17), idempotency_key="later")
    assert [wallet.get_payment(key).status for key in ("later", "never")] == ["rejected", "not_found"]
    outcome = wallet.send_transfer(transfer, idempotency_key="later")
    assert not wallet.cancel_payment("later") and all(wallet.cancel_payment("never") for _ in range(2))
    with pytest.raises(RejectedError, match="cancelled"):
        wallet.send_transfer(transfer, idempotency_key="never")
    assert devnet.client.get_payment(wallet.address, payment_id=outcome.payment_id).position == outcome.position
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 1


def test_cancellations_that_race_their_payments_report_which_side_won(devnet: Devnet) -> None:
    payer, canceller = (Wallet(Client(url), devnet.keys[1]) for url in devnet.urls[::3])
    transfer, keys = Transfer(create_address(), "USD", 1), [f"race-{index}" for index in range(20)]
    with ThreadPoolExecutor(len(keys)) as executor:
        calls = [
            (executor.submit(canceller.cancel_payment, key), payer.start_transfer(transfer, idempotency_key=key))
            for key in keys
        ]
    results = [(cancellation.result().is_cancelled, payment.exception()) for cancellation, payment in calls]
    assert all(isinstance(error, RejectedError) if is_cancelled else not error for is_cancelled, error in results)
    assert devnet.client.get_balances(transfer.recipient)["USD"] == sum(not error for _, error in results)


def test_payment_after_its_deadline_expires_and_can_be_repeated(devnet: Devnet) -> None:
    wallet, transfer, now = (
        Wallet(devnet.client, devnet.keys[1]),
        Transfer(create_address(), "USD", 1),
        datetime.now(UTC),
    )
    with pytest.raises(RejectedError) as rejection:
        wallet.send_transfer(transfer, idempotency_key="deadline", deadline=now - timedelta(seconds=1))
    assert rejection.value.status.status == wallet.get_payment("deadline").status == "expired"
    wallet.send_transfer(transfer, idempotency_key="deadline", deadline=now + timedelta(hours=1))
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 1


def test_account_without_native_funds_pays_only_through_a_fee_payer(devnet: Devnet) -> None:
    client, key, transfer = devnet.client, SecretKey(os.urandom(32)), Transfer(create_address(), "USD", 1)
    wait_for_all_nodes(devnet, Wallet(client, devnet.keys[1]).send_transfer(Transfer(key.address, "USD", 5)))
    with pytest.raises(UnresolvedError, match="native balance is 0") as failure:
        Wallet(client, key).send_transfer(transfer, idempotency_key="1")
    assert "timeout" not in str(failure.value)
    Wallet(client, key, fee_payer=devnet.keys[2]).send_transfer(transfer, idempotency_key="1")
    assert [client.get_balances(key.address)[asset] for asset in ("USD", "NIL")] == [4, 0]


def test_key_rotation_is_repeatable_and_earlier_keys_still_hold(devnet: Devnet) -> None:
    [old_key] = create_funded_keys(devnet, 1)
    new_key, transfer = SecretKey(os.urandom(32), old_key.address), Transfer(create_address(), "USD", 1)
    old_wallet, new_wallet = Wallet(devnet.client, old_key), Wallet(devnet.client, new_key)
    outcome = old_wallet.send_transfer(transfer, idempotency_key="1")
    rotations = [old_wallet.set_policy(SigningPolicy(1, [new_key.signer]), idempotency_key="2") for _ in range(2)]
    assert rotations[0].id == rotations[1].id
    assert new_wallet.send_transfer(transfer, idempotency_key="1").id == outcome.id
    wait_for_all_nodes(devnet, rotations[0])
    new_wallet.send_transfer(transfer, idempotency_key="3")
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 2


def test_keyed_payment_sends_nothing_while_from_height_is_above_the_next_height(devnet: Devnet) -> None:
    wallet = Wallet(devnet.client, devnet.keys[1], from_height=1 << 40)
    with pytest.raises(UnresolvedError) as failure:
        wallet.send_transfer(Transfer(create_address(), "USD", 1), idempotency_key="future-height", timeout=0)
    assert failure.value.statuses[0].transaction_id is None


def test_sender_and_follower_leave_a_node_that_pauses(devnet: Devnet) -> None:
    sender, receiver, transfer = Client(devnet.urls), Client(devnet.urls), Transfer(create_address(), "USD", 1)
    follower, pid = receiver.follow_payments(transfer.recipient, receiver.get_latest_cursor()), devnet.nodes[0]["pid"]
    with pytest.raises(TimeoutError):
        follower.receive_event(timeout=0)
    try:
        outcome = Wallet(sender, devnet.keys[1]).send_transfer(
            transfer, on_status=lambda _: os.kill(pid, signal.SIGSTOP)
        )
        assert follower.receive_event(timeout=180).outcome.id == outcome.id
    finally:
        os.kill(pid, signal.SIGCONT)


def test_mistyped_id_and_foreign_cursor_are_errors(devnet: Devnet) -> None:
    client, transfer = devnet.client, Transfer(create_address(), "USD", 1)
    wallets = [Wallet(client, devnet.keys[1], 7) for _ in range(2)]
    outcomes = wallets[0].settle_transactions([wallet.sign_transfers([transfer])[0] for wallet in wallets])
    loser, winner = sorted(outcomes, key=lambda outcome: outcome.is_final)
    assert loser.conflicting_id == winner.id
    mistyped_id = f"{int(winner.id, 16) ^ 1:0112x}"
    with pytest.raises(InvalidInputError):
        client.get_transaction(mistyped_id)
    with pytest.raises(InvalidInputError):
        client.wait_for_outcomes([mistyped_id])
    position, tag = client.get_latest_cursor().rsplit("-", 1)
    for cursor in ("500000-0", position, f"{position}-{int(tag, 16) ^ 1:08x}"):
        with pytest.raises(RequestError, match="cursor"):
            client.follow_payments(transfer.recipient, cursor).receive_event(timeout=180)


@pytest.mark.parametrize(
    ("public_key", "cause"),
    [
        (bytes(32), "small order"),
        (b"\1" + bytes(31), "small order"),
        (b"\2" * 32, "not a point"),
        (b"\xff" * 32, "canonical"),
    ],
)
def test_invalid_recipients_are_refused(devnet: Devnet, public_key: bytes, cause: str) -> None:
    wallet, address = Wallet(devnet.client, devnet.keys[1]), format_address(public_key)
    with pytest.raises(InvalidInputError, match=cause):
        wallet.send_transfer(Transfer(address, "USD", 1))
    with pytest.raises(InvalidInputError, match=cause):
        wallet.sign_offer(address, pay=("USD", 1), receive=("EUR", 1))
