"""Payments without a key: each reported outcome has one payment, and no retry makes another."""

import json
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from devnet import ROOT_DIRECTORY, Devnet, create_address, run_transfer, wait_for_all_nodes, wait_until
from nilvara import (
    AbandonedPaymentError,
    AlreadyPaidError,
    AmbiguousRetryError,
    Client,
    Genesis,
    InvalidInputError,
    RejectedError,
    RequestError,
    SecretKey,
    Transfer,
    UnresolvedError,
    Wallet,
    wallet,
)
from nilvara.transaction import sign_transaction
from servers import create_refusal, run_proxy

# Runs with a release's SDK. It ends once the entry is saved, or with the last argument once that is final.
RELEASE_SCRIPT = """
import os, sys, types
import nilvara
from nilvara import Client, SecretKey, Transfer, Wallet
# A guard needs only the final height from this route of the release's nodes.
nilvara.wallet.fetch_lane_head = lambda pool, *_: types.SimpleNamespace(**pool.fetch_from_any("status"))
url, key_file, recipient, reference, lane, should_settle = sys.argv[1:]
wallet = Wallet(Client(url), SecretKey.from_file(key_file), int(lane))
save_transaction = wallet._journal.save_transaction
def save_and_exit(entry, transaction):
    save_transaction(entry, transaction)
    if should_settle:
        wallet.settle_transactions([transaction])
    os._exit(0)
wallet._journal.save_transaction = save_and_exit
wallet.send_transfer(Transfer(recipient, "USD", 1, reference))
"""


def interrupt_call(_: object) -> None:
    raise KeyboardInterrupt


def list_entries(state_directory: Path) -> list[Path]:
    return list(state_directory.glob("payments-v*/**/*-*.json"))


@pytest.mark.parametrize("is_killed", [False, True])
def test_abandoned_payment_is_reported_only_to_a_retry(devnet: Devnet, tmp_path: Path, is_killed: bool) -> None:
    client, transfer = devnet.client, Transfer(create_address(), "USD", 1, "rent")
    sender = Wallet(client, devnet.keys[1])
    if is_killed:
        options = {"on_status": lambda _: os.kill(os.getpid(), signal.SIGKILL)}
        process = multiprocessing.get_context("fork").Process(
            target=sender.send_transfer, args=[transfer], kwargs=options
        )
        process.start()
        process.join()
    else:
        with pytest.raises(KeyboardInterrupt):
            sender.send_transfer(transfer, on_status=interrupt_call)
    with pytest.raises(AbandonedPaymentError, match="no new payment"):
        sender.send_transfer(transfer)
    wait_until(lambda: client.get_balances(transfer.recipient)["USD"])
    with pytest.raises(AlreadyPaidError, match=list_entries(tmp_path)[0].name):
        sender.send_transfer(transfer)
    with pytest.raises(AmbiguousRetryError):
        sender.send_transfer(transfer._replace(amount=2), is_retry=True)
    for is_retry, expected in [(True, 1), (False, 2)]:
        sender.send_transfer(transfer, is_retry=is_retry)
        assert client.get_balances(transfer.recipient)["USD"] == expected
    assert not list_entries(tmp_path)


def test_retry_pays_nothing_before_during_or_after_the_first_call(devnet: Devnet) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1)

    def retry_payment(_: object = None) -> None:
        with pytest.raises(AmbiguousRetryError):
            sender.send_transfer(transfer, is_retry=True)

    retry_payment()
    sender.send_transfer(transfer, on_status=retry_payment)
    retry_payment()
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 1


def test_three_identical_calls_report_three_payments(devnet: Devnet) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1)

    def start_calls(call_count: int) -> None:
        """Each call starts while the earlier ones run, and all are interrupted."""
        sender.send_transfer(transfer, on_status=lambda _: start_calls(call_count - 1) if call_count > 1 else 1 / 0)

    with pytest.raises(ZeroDivisionError):
        start_calls(3)
    assert len({sender.send_transfer(transfer, is_retry=True).payment_id for _ in range(3)}) == 3
    with pytest.raises(AmbiguousRetryError):
        sender.send_transfer(transfer, is_retry=True)
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 3


def test_random_interruptions_and_retries_match_payments_one_to_one(devnet: Devnet) -> None:
    transfers = [Transfer(create_address(), "USD", 1) for _ in range(10)]

    def run_caller(seed: int) -> str | None:
        """Returns the reported payment id, or `None` if an abandoned payment has refused the first call."""
        generator, sender, is_retry = random.Random(seed), Wallet(devnet.client, devnet.keys[1]), False
        while True:
            time.sleep(generator.uniform(0, 0.2))
            on_status = interrupt_call if generator.random() < 0.6 else None
            try:
                return sender.send_transfer(transfers[seed // 4], is_retry=is_retry, on_status=on_status).payment_id
            except (KeyboardInterrupt, AmbiguousRetryError):
                is_retry = True
            except AbandonedPaymentError:
                return None

    with ThreadPoolExecutor(4 * len(transfers)) as executor:
        payment_ids = list(executor.map(run_caller, range(4 * len(transfers))))
    for index, transfer in enumerate(transfers):
        reported_ids = list(filter(None, payment_ids[4 * index : 4 * index + 4]))
        wait_until(lambda: devnet.client.get_balances(transfer.recipient)["USD"] >= len(reported_ids))  # noqa: B023
        assert devnet.client.get_balances(transfer.recipient)["USD"] == len(set(reported_ids)) == len(reported_ids) > 0


def test_unfunded_payment_stays_abandoned_and_settles_once_after_the_funding(devnet: Devnet) -> None:
    key, transfer = SecretKey(os.urandom(32)), Transfer(create_address(), "USD", 1)
    sender, funder = Wallet(devnet.client, key), Wallet(devnet.client, devnet.keys[1])
    with pytest.raises(UnresolvedError, match="native balance is 0"):
        sender.send_transfer(transfer)
    for asset in ("USD", "NIL"):
        wait_for_all_nodes(devnet, funder.send_transfer(Transfer(key.address, asset, 2)))
    with pytest.raises(AbandonedPaymentError) as refusal:
        sender.send_transfer(transfer)
    assert sender.send_transfer(transfer, is_retry=True).payment_id == refusal.value.status.payment_id
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 1


def test_entry_stays_until_a_node_has_its_outcome(devnet: Devnet, tmp_path: Path) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1)
    with pytest.raises(KeyboardInterrupt):
        sender.send_transfer(transfer, on_status=interrupt_call)
    wait_until(lambda: devnet.client.get_balances(transfer.recipient)["USD"])
    [path] = list_entries(tmp_path)

    def hide_outcomes(route: str, document: Any) -> Any:
        view = {"status": "unknown", "reason": "history_unavailable", "position": None, "transaction_id": None}
        for result in document["results"] if "payments/lookup" in route else []:
            result |= view
        return document

    with run_proxy(devnet.urls[0], hide_outcomes) as url:
        pruned_sender = Wallet(Client(url, failover_timeout=0), devnet.keys[1])
        with pytest.raises(UnresolvedError, match="from_height"):
            pruned_sender.send_transfer(transfer, is_retry=True, timeout=30)
        with pytest.raises(AbandonedPaymentError, match=path.name):
            pruned_sender.send_transfer(transfer)
        outcome = Wallet(Client([url, devnet.urls[0]]), devnet.keys[1]).send_transfer(transfer, is_retry=True)
    assert path.stem.endswith(outcome.payment_id) and devnet.client.get_balances(transfer.recipient)["USD"] == 1


def test_entry_of_another_network_blocks_only_identical_payments(devnet: Devnet, tmp_path: Path) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1)
    predecessor = Genesis(devnet.client.genesis.document | {"name": "predecessor"})
    transaction = sign_transaction(predecessor, devnet.keys[1], 0, 0, 100, [transfer.to_operation(predecessor)], 7)
    (path := tmp_path / "payments-v1/prefix-0123456789abcdef.json").parent.mkdir()
    path.write_text(json.dumps({"version": 1, "transaction": transaction.to_hex()}))
    for is_retry in (False, True):
        with pytest.raises(UnresolvedError, match=path.name):
            sender.send_transfer(transfer, is_retry=is_retry)
    sender.send_transfer(transfer._replace(amount=2))
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 2


def test_call_that_ends_after_removing_its_entry_pays_once(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1)
    monkeypatch.setattr(wallet, "_require_success", interrupt_call)
    with pytest.raises(KeyboardInterrupt):
        sender.send_transfer(transfer)
    with pytest.raises(AmbiguousRetryError):
        sender.send_transfer(transfer, is_retry=True)
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 1


def test_journal_is_shared_with_the_command_line(devnet: Devnet, tmp_path: Path) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1, "Gebühr")
    run_transfer(devnet, transfer, "--timeout", "0s", expected_exit_code=3)
    with pytest.raises(AbandonedPaymentError) as refusal:
        sender.send_transfer(transfer)
    with pytest.raises(KeyboardInterrupt):
        sender.send_transfer(transfer, is_retry=True, on_status=interrupt_call)
    run_transfer(devnet, transfer, expected_exit_code=4)
    view = run_transfer(devnet, transfer, "--retry")
    assert (view["payment_id"], list_entries(tmp_path)) == (refusal.value.status.payment_id, [])
    matches = devnet.client.find_transfers(transfer.recipient, "GEBU\u0308HR")
    assert [event.outcome.id for event in matches.events] == [view["id"]]


def test_retry_reports_a_cancellation(devnet: Devnet, tmp_path: Path) -> None:
    transfer = Transfer(create_address(), "USD", 1)

    def hide_look_ups(path: str, document: Any) -> Any:
        return create_refusal("syncing", is_retryable=True) if "/lookup" in path else document

    with run_proxy(devnet.urls[0], hide_look_ups) as url, pytest.raises(RequestError, match="nothing was sent"):
        Wallet(Client(url, failover_timeout=0), devnet.keys[1]).send_transfer(transfer)
    assert not list_entries(tmp_path)
    sender = Wallet(devnet.client, devnet.keys[1])
    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(sender._engine, "_enqueue_calls", interrupt_call)
        sender.send_transfer(transfer)
    with pytest.raises(AbandonedPaymentError) as refusal:
        sender.send_transfer(transfer)
    assert sender.cancel_payment(payment_id=refusal.value.status.payment_id)
    with pytest.raises(RejectedError, match="cancelled"):
        sender.send_transfer(transfer, is_retry=True)
    assert not list_entries(tmp_path)


def test_unusable_state_directory_sends_nothing(devnet: Devnet, tmp_path: Path) -> None:
    (tmp_path / "file").touch()
    with pytest.raises(InvalidInputError, match="NILVARA_STATE_DIRECTORY"):
        Wallet(devnet.client, devnet.keys[1], state_directory=tmp_path / "file").send_transfer(
            Transfer(create_address(), "USD", 1)
        )


@pytest.fixture(scope="module", params=["c5a38ba", "9d47542"])
def release_sdk(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The first release has no journal."""
    command, directory = ["git", "archive", f"{request.param}:sdk/python/src"], tmp_path_factory.mktemp("sdk")
    if (archive := subprocess.run(command, cwd=ROOT_DIRECTORY, capture_output=True)).returncode:
        pytest.skip("a shallow clone lacks the release")
    subprocess.run(["tar", "--extract"], input=archive.stdout, cwd=directory, check=True)
    return directory


def leave_old_entry(devnet: Devnet, sdk: Path, transfer: Transfer, lane: int, should_settle: bool = False) -> None:
    arguments = [devnet.urls[0], devnet.key_files[1], transfer.recipient, transfer.reference, str(lane)]
    command = [sys.executable, "-c", RELEASE_SCRIPT, *arguments, "1" * should_settle]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": str(sdk)}, check=True)


@pytest.mark.parametrize("has_settled", [False, True])
def test_open_entry_of_a_release_pays_once(
    devnet: Devnet, release_sdk: Path, tmp_path: Path, has_settled: bool
) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1)
    leave_old_entry(devnet, release_sdk, transfer, 470, has_settled)
    with pytest.raises(AbandonedPaymentError, match="payments-v1") as refusal:
        sender.send_transfer(transfer)
    assert isinstance(refusal.value, AlreadyPaidError) == has_settled
    outcome = sender.send_transfer(transfer, is_retry=True)
    assert (outcome.id, devnet.client.get_balances(transfer.recipient)["USD"]) == (refusal.value.status.id, 1)
    assert not any(path.stat().st_size for path in list_entries(tmp_path))
    wait_for_all_nodes(devnet, outcome)


def test_old_entry_without_its_block_is_found_by_its_reference(devnet: Devnet, tmp_path: Path) -> None:
    wallet, transfer = Wallet(devnet.client, devnet.keys[1], 472), Transfer(create_address(), "USD", 1, "INV-8")
    [transaction] = wallet.sign_transfers([transfer])
    wait_for_all_nodes(devnet, *wallet.settle_transactions([transaction]))
    (path := tmp_path / "payments-v1" / "entry.json").parent.mkdir()
    path.write_text(json.dumps({"version": 1, "transaction": transaction.to_hex()}))

    def prune_blocks(route: str, document: Any) -> Any:
        for result in document["results"] if "transactions/lookup" in route else []:
            result |= {"status": "unknown", "reason": "history_unavailable", "position": None}
        return document

    with run_proxy(devnet.urls[0], prune_blocks) as url:
        assert Wallet(Client(url), devnet.keys[1]).send_transfer(transfer, is_retry=True).id == transaction.id
    assert not path.exists()


def test_guarded_entry_of_a_release_pays_once_from_any_copy(devnet: Devnet, release_sdk: Path, tmp_path: Path) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1, "INV-7")
    leave_old_entry(devnet, release_sdk, transfer, 471)
    with pytest.raises(AbandonedPaymentError):
        sender.send_transfer(transfer._replace(reference="inv-7 "))

    def prune_history(path: str, document: Any) -> Any:
        with suppress(KeyError):
            document["results"][0] |= {"reason": "history_unavailable"} if "transactions/lookup" in path else {}
        return document

    with run_proxy(devnet.urls[0], prune_history) as url, pytest.raises(UnresolvedError, match="payments-v1"):
        Wallet(Client(url), devnet.keys[1]).send_transfer(transfer, is_retry=True)
    # Another transaction takes the entry's sequence number.
    lane_wallet = Wallet(devnet.client, devnet.keys[1], 471)
    [outcome] = lane_wallet.settle_transactions(lane_wallet.sign_transfers([Transfer(create_address(), "USD", 1)]))
    wait_for_all_nodes(devnet, outcome)

    def answer_from_lagging_node(path: str, document: Any) -> Any:
        if "transactions/lookup" in path:
            return {
                "results": [
                    {"id": document["results"][0]["id"], "status": "unknown", "reason": "not_seen", "position": None}
                ]
            }
        return document

    with run_proxy(devnet.urls[0], answer_from_lagging_node) as url, pytest.raises(UnresolvedError, match="below"):
        Wallet(Client(url), devnet.keys[1]).send_transfer(transfer, is_retry=True)
    shutil.copytree(tmp_path / "payments-v1", tmp_path / "backup/payments-v1")
    shutil.copytree(tmp_path / "payments-v1", tmp_path / "command/payments-v1")
    wallets = [sender, Wallet(devnet.client, devnet.keys[1], state_directory=tmp_path / "backup")]
    [outcome_id] = {copy.send_transfer(transfer, is_retry=True).id for copy in wallets}
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("NILVARA_STATE_DIRECTORY", str(tmp_path / "command"))
        assert run_transfer(devnet, transfer, "--retry")["id"] == outcome_id
    Client(devnet.urls[0]).wait_for_outcomes([outcome_id])
    leave_old_entry(devnet, release_sdk, transfer, 471)
    row = sender.send_transfer(transfer, idempotency_key=transfer.recipient)
    with pytest.raises(UnresolvedError, match=f"{row.id} has its reference"):
        sender.send_transfer(transfer, is_retry=True)
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 2


def test_reported_entry_of_a_release_stays_open_only_for_a_retry_marker(
    devnet: Devnet, release_sdk: Path, tmp_path: Path
) -> None:
    sender, transfer = Wallet(devnet.client, devnet.keys[1]), Transfer(create_address(), "USD", 1)
    leave_old_entry(devnet, release_sdk, transfer, 472, True)
    [path] = [path for path in tmp_path.glob("payments-v1/*.json") if path.stat().st_size]
    call_id = path.stem.rpartition("-")[2]
    path.with_name(f"{call_id}.reported").touch()
    with pytest.raises(AmbiguousRetryError):
        sender.send_transfer(transfer, is_retry=True)
    path.with_name(f"{call_id}.100.0123456789abcdef.retry").touch()
    with pytest.raises(AlreadyPaidError):
        sender.send_transfer(transfer)
    assert sender.send_transfer(transfer, is_retry=True).is_final
    assert devnet.client.get_balances(transfer.recipient)["USD"] == 1
