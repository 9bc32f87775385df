"""Repeated payments, across processes, nodes and clients."""

import itertools
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from devnet import VECTORS_FILE, Devnet, create_address, run_command, wait_until
from nilvara import (
    AlreadyPaidError,
    Client,
    InvalidInputError,
    RequestError,
    Transaction,
    TransactionStatus,
    Transfer,
    UnresolvedError,
    Wallet,
    _shared_lane,
)
from nilvara._address import format_address
from nilvara._payment_key import compute_reference_lane, hash_idempotency_key, normalize_reference


def interrupt_call(status: TransactionStatus) -> None:
    raise KeyboardInterrupt(status.id)


def run_transfer(devnet: Devnet, transfer: Transfer, *options: str, expected_exit_code: int = 0) -> str:
    arguments = ["--to", transfer.recipient, "--asset", transfer.asset, "--amount", transfer.amount]
    arguments += ["--reference", transfer.reference, "--key", devnet.key_files[1], "--node", devnet.urls[3], "--json"]
    return json.loads(run_command("transfer", *arguments, *options, expected_exit_code=expected_exit_code))["id"]


def test_identities_match_the_vectors_of_both_sdks() -> None:
    vectors = json.loads(VECTORS_FILE.with_name("payment-key-vectors.json").read_bytes())
    for vector in vectors["references"]:
        for spelling in vector["spellings"]:
            assert normalize_reference(spelling) == vector["normalized"]
            assert compute_reference_lane(format_address(bytes(32)), spelling) == vector["lane"]
    for vector in vectors["idempotency_keys"]:
        assert hash_idempotency_key(vector["key"]) == (vector["lane"], vector["nonce"])


@pytest.mark.parametrize("reference", ["", "rent"])
def test_abandoned_final_payment_is_reported_only_to_a_retry(devnet: Devnet, reference: str) -> None:
    client, transfer = devnet.client, Transfer(create_address(), "USD", 1, reference)
    with pytest.raises(KeyboardInterrupt):
        Wallet(client, devnet.keys[1]).send_transfer(transfer, on_status=interrupt_call)
    wait_until(lambda: all(Client(url).get_balances(transfer.recipient)["USD"] for url in devnet.urls))
    for _ in range(2):
        with pytest.raises(AlreadyPaidError, match="no new payment"):
            Wallet(client, devnet.keys[1]).send_transfer(transfer)
    for is_retry, expected in [(True, 1), (False, 2)]:
        Wallet(client, devnet.keys[1]).send_transfer(transfer, is_retry=is_retry)
        assert client.get_balances(transfer.recipient)["USD"] == expected


def test_retry_of_a_running_payment_pays_once(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    client, transfer, retry_ids = Client(devnet.urls[0]), Transfer(create_address(), "USD", 1), set()
    wallet, retrying_wallet = (Wallet(client, devnet.keys[1], lane) for lane in (110, 111))
    sign_transfers = wallet._sign_transfers

    def retry_payment(*_: object) -> None:
        retry_ids.add(retrying_wallet.send_transfer(transfer, is_retry=True).id)

    def retry_before_signing(*arguments: object) -> list[Transaction]:
        with pytest.raises(UnresolvedError, match="about to sign"):
            retry_payment()
        return sign_transfers(*arguments)

    monkeypatch.setattr(wallet, "_sign_transfers", retry_before_signing)
    outcome = wallet.send_transfer(transfer, on_status=retry_payment)
    assert (retry_ids, client.get_balances(transfer.recipient)["USD"]) == ({outcome.id}, 1)


def test_journal_is_shared_with_the_command_line(devnet: Devnet, tmp_path: Path) -> None:
    wallet, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1, "Gebühr")
    transaction_id = run_transfer(devnet, transfer, "--lane", "9", "--timeout", "0s", expected_exit_code=3)
    with pytest.raises(KeyboardInterrupt, match=transaction_id):
        wallet.send_transfer(transfer, on_status=interrupt_call)
    _, entry_file = sorted(tmp_path.glob("payments-v1/*.json"), key=Path.read_text)
    saved = Transaction.from_hex(json.loads(entry_file.read_text())["transaction"], devnet.client.genesis)
    assert [outcome.id for outcome in wallet.settle_transactions([saved])] == [transaction_id]
    assert not list(tmp_path.glob("payments-v1/*.json"))
    matches = devnet.client.find_transfers(transfer.recipient, "GEBU\u0308HR")
    assert [event.outcome.id for event in matches.events] == [transaction_id]
    assert (
        devnet.client.get_balances(transfer.recipient).freshness.final_height
        >= matches.events[0].outcome.position.height
    )


def test_keys_of_one_lane_pay_once_each_through_all_nodes(devnet: Devnet) -> None:
    transfer, lane = Transfer(create_address(), "USD", 1), hash_idempotency_key("0")[0]
    keys = [key for key in map(str, range(9999)) if hash_idempotency_key(key)[0] == lane][:2]
    wallets = [Wallet(Client(url), devnet.keys[1], validity=600 + 60 * index) for index, url in enumerate(devnet.urls)]
    with ThreadPoolExecutor(8) as executor:
        calls = [
            [executor.submit(wallet.send_transfer, transfer, idempotency_key=key) for wallet in wallets] for key in keys
        ]
    for key, futures in zip(keys, calls, strict=True):
        assert {future.result().id for future in futures} == {run_transfer(devnet, transfer, "--idempotency-key", key)}
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 2
    with pytest.raises(InvalidInputError, match="different payment"):
        wallets[0].send_transfer(transfer._replace(amount=2), idempotency_key=keys[0])


def test_key_follows_a_pending_payment_of_its_lane(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    transfer, lane = Transfer(create_address(), "USD", 1), hash_idempotency_key("link")[0]
    keys = [key for key in map(str, range(9999)) if hash_idempotency_key(key)[0] == lane][:3]
    wallet, transactions = Wallet(devnet.client, devnet.keys[1]), []
    head = _shared_lane.fetch_lane_head(devnet.client.pool, wallet.address, lane)
    # This view keeps the earlier payments pending, whenever they settle.
    monkeypatch.setattr(_shared_lane, "fetch_lane_head", lambda *_: head)
    for key in keys:
        cursor = _shared_lane.LaneCursor(wallet._lane_index, transfer, *hash_idempotency_key(key))
        transactions.append(wallet._prepare_attempt(cursor, None, deadline=0))
        head.pending_encodings.add(transactions[-1].to_hex())
    assert [_shared_lane.read_link(signed, devnet.client.genesis)[0] for signed in transactions] == [1, 2, 2]
    assert all(outcome.is_final for outcome in wallet.settle_transactions(transactions))


def test_rows_and_transfers_that_no_node_held_pay_once(
    devnet: Devnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, recipient = Client(devnet.urls[0]), create_address()
    wallet, lane = Wallet(client, devnet.keys[1], 8), compute_reference_lane(recipient, "row")
    unrelated = next(text for text in map(str, itertools.count(1)) if compute_reference_lane(recipient, text) == lane)
    transfers, unsent = [Transfer(recipient, "USD", 1, reference) for reference in ("row", unrelated)], []

    def hold_transactions(transactions: list[Transaction], *_: object) -> None:
        unsent.extend(transactions)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(wallet, "_settle_with_gap_filling", hold_transactions)
        for transfer in transfers:
            with pytest.raises(KeyboardInterrupt):
                wallet.send_transfer(transfer)
    unsent += wallet.sign_transfers([transfers[0]] * 256, 256)
    (tmp_path / "rows.csv").write_text(f"recipient,asset,amount,reference\n{recipient},USD,1,ROW\n")
    run_command("pay", tmp_path / "rows.csv", "--key", devnet.key_files[1], "--node", devnet.urls[0])
    assert [outcome.reason for outcome in wallet.settle_transactions(unsent)] == ["guard_conflict"] * 3
    for transfer, expected in zip(transfers, (1, 2), strict=True):
        wallet.send_transfer(transfer, is_retry=True)
        assert client.get_balances(recipient)["USD"] == expected
    with pytest.raises(InvalidInputError, match="a row of"):
        wallet.send_transfer(transfers[0], idempotency_key=recipient)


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
