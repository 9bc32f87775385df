"""Repeated payments beside other calls, rows of `pay`, stale nodes and a replaced network."""

import multiprocessing
import os
import socket
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest

from devnet import Devnet, create_address, run_command, start_command
from nilvara import (
    Account,
    AmbiguousRetryError,
    Client,
    Genesis,
    InvalidInputError,
    NilvaraError,
    RejectedError,
    SecretKey,
    SigningPolicy,
    Transaction,
    Transfer,
    UnresolvedError,
    Wallet,
    _journal,
    _shared_lane,
)
from nilvara._operations import NOOP_TAG
from nilvara._payment_key import SHARED_LANES, _compute_text_lane, compute_reference_lane, hash_idempotency_key
from nilvara.transaction import sign_transaction


@pytest.fixture
def client(devnet: Devnet) -> Client:
    """One node, so that each read follows the earlier outcomes."""
    return Client(devnet.urls[0])


def create_funded_key(devnet: Devnet, client: Client) -> SecretKey:
    key = SecretKey(os.urandom(32))
    Wallet(client, devnet.keys[1], 130).send_transfer(Transfer(key.address, "NIL", "0.1"))
    return key


def intercept_first_submission(wallet: Wallet, callback: Callable[[Transaction], object]) -> None:
    settle_transactions = wallet._settle_with_gap_filling

    def run_callback(transactions: list[Transaction], *arguments: Any) -> Any:
        del wallet._settle_with_gap_filling
        callback(transactions[0])
        return settle_transactions(transactions, *arguments)

    wallet._settle_with_gap_filling = run_callback  # type: ignore[method-assign]


def pay_row(devnet: Devnet, directory: Path, transfer: Transfer, idempotency_key: str = "", *options: str) -> None:
    row = ",".join(map(str, [*transfer, idempotency_key]))
    (directory / "rows.csv").write_text(f"recipient,asset,amount,reference,idempotency_key\n{row}\n")
    run_command("pay", directory / "rows.csv", "--key", devnet.key_files[1], "--node", devnet.urls[0], *options)


def test_report_resolves_the_entries_of_all_joined_retries(devnet: Devnet, client: Client) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1], 131), Transfer(create_address(), "USD", 1)
    intercept_first_submission(wallet, lambda _: wallet.send_transfer(transfer, is_retry=True, timeout=0))
    with pytest.raises(UnresolvedError):
        wallet.send_transfer(transfer)
    for is_retry in (True, False):
        wallet.send_transfer(transfer, is_retry=is_retry)
    assert client.get_balances(transfer.recipient)["USD"] == 2


def test_retry_finds_a_call_that_had_not_signed_even_after_its_end(
    devnet: Devnet, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1], 132), Transfer(create_address(), "USD", 1)

    def retry_before_signing() -> int:
        with pytest.raises(UnresolvedError, match="about to sign"):
            wallet.send_transfer(transfer, is_retry=True)
        return 1 << 60

    with monkeypatch.context() as patch:
        patch.setattr(wallet, "_get_expiry_height", retry_before_signing)
        outcome = wallet.send_transfer(transfer)
    assert wallet.send_transfer(transfer, is_retry=True).id == outcome.id


def test_retry_after_a_crash_before_signing_does_not_claim_a_running_payment(devnet: Devnet, client: Client) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1], 133), Transfer(create_address(), "USD", 1)
    arguments = ["transfer", "--key", devnet.key_files[1], "--to", transfer.recipient, "--asset", "USD", "--amount", 1]
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        with start_command(*arguments, "--node", url) as process, server.accept()[0]:
            process.kill()
            process.wait()

    def retry_payment(_: Transaction) -> None:
        with pytest.raises(NilvaraError, match="another identical call"):
            wallet.send_transfer(transfer, is_retry=True)
        Wallet(client, devnet.keys[1], 137).send_transfer(transfer)

    intercept_first_submission(wallet, retry_payment)
    wallet.send_transfer(transfer)
    assert client.get_balances(transfer.recipient)["USD"] == 2


def test_call_that_ends_after_a_joined_retry_has_reported_leaves_no_entry(devnet: Devnet, client: Client) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1], 138), Transfer(create_address(), "USD", 1)

    def retry_and_interrupt(_: Transaction) -> None:
        wallet.send_transfer(transfer, is_retry=True)
        raise KeyboardInterrupt

    intercept_first_submission(wallet, retry_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        wallet.send_transfer(transfer)
    wallet.send_transfer(transfer)
    assert client.get_balances(transfer.recipient)["USD"] == 2


def test_command_that_reaches_no_node_keeps_the_entry_of_a_running_call(devnet: Devnet, client: Client) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1], 139), Transfer(create_address(), "USD", "1.50")
    arguments = ["transfer", "--key", devnet.key_files[1], "--to", transfer.recipient, "--asset", "USD", "--retry"]
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        arguments += ["--amount", "1,5", "--node", f"http://127.0.0.1:{closed_port.getsockname()[1]}"]
        intercept_first_submission(wallet, lambda _: run_command(*arguments, expected_exit_code=3))
        outcome = wallet.send_transfer(transfer)
    assert wallet.send_transfer(transfer, is_retry=True).id == outcome.id


def test_rejection_of_a_joined_attempt_decides_a_key_unless_a_later_one_has_paid(
    devnet: Devnet, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    key, transfer, attempts = create_funded_key(devnet, client), Transfer(create_address(), "USD", 1), []
    wallet = Wallet(client, key)
    intercept_first_submission(wallet, attempts.append)
    with pytest.raises(RejectedError, match="insufficient_funds"):
        wallet.send_transfer(transfer, idempotency_key="a")
    Wallet(client, devnet.keys[1], 130).send_transfer(Transfer(key.address, "USD", 1))
    stale_head, fetch_lane_head = _shared_lane.LaneHead(1, 0, {attempts[0].to_hex()}), _shared_lane.fetch_lane_head
    heads = [stale_head]
    monkeypatch.setattr(_shared_lane, "fetch_lane_head", lambda *slot: heads.pop() if heads else fetch_lane_head(*slot))
    # A call that has joined the attempt makes no further one.
    with pytest.raises(RejectedError, match="insufficient_funds"):
        Wallet(client, key).send_transfer(transfer, idempotency_key="a")
    outcome = wallet.send_transfer(transfer, idempotency_key="a")
    heads.append(stale_head)
    assert Wallet(client, key).send_transfer(transfer, idempotency_key="a").id == outcome.id


@pytest.mark.parametrize("loses_slot", [False, True])
def test_keyed_payment_does_not_repeat_a_concurrent_keyed_row(
    devnet: Devnet, client: Client, tmp_path: Path, loses_slot: bool
) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1]), Transfer(create_address(), "USD", 1, "INV-1")

    def settle_rivals(signed: Transaction) -> None:
        pay_row(devnet, tmp_path, transfer, f"row-{loses_slot}")
        operations = [Transfer(create_address(), "USD", 1).to_operation(client.genesis)]
        rival = sign_transaction(client.genesis, devnet.keys[1], signed.lane, signed.sequence, 1 << 60, operations)
        wallet.settle_transactions([rival] * loses_slot)

    intercept_first_submission(wallet, settle_rivals)
    with pytest.raises(InvalidInputError, match="a row of"):
        wallet.send_transfer(transfer, idempotency_key=f"transfer-{loses_slot}")


def test_cancellation_in_the_next_lane_does_not_hide_the_row_that_has_paid(
    devnet: Devnet, client: Client, tmp_path: Path
) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1], 134), Transfer(create_address(), "USD", 1, "INV-1")

    def pay_and_cancel(transaction: Transaction) -> None:
        pay_row(devnet, tmp_path, transfer)
        lane = SHARED_LANES[(transaction.nonce or 0) % len(SHARED_LANES)]
        sequence = _shared_lane.fetch_lane_head(client.pool, wallet.address, lane).next_sequence
        noop = sign_transaction(client.genesis, devnet.keys[1], lane, sequence, 1 << 60, [NOOP_TAG], 0)
        Wallet(client, devnet.keys[1], 135).settle_transactions([noop])

    intercept_first_submission(wallet, pay_and_cancel)
    wallet.send_transfer(transfer)
    assert client.get_balances(transfer.recipient)["USD"] == 1


def test_draft_that_a_row_has_replaced_is_not_reported_unpaid(devnet: Devnet, client: Client, tmp_path: Path) -> None:
    account, transfer = Account(client, devnet.keys[1].address), Transfer(create_address(), "USD", 1, "INV-1")
    draft = account.prepare_transfers([transfer]).add_signature(devnet.keys[1])
    pay_row(devnet, tmp_path, transfer)
    with pytest.raises(UnresolvedError, match="a row of"):
        account.submit_draft(draft)


def test_one_of_two_policy_changes_from_one_state_settles(devnet: Devnet, client: Client) -> None:
    key = create_funded_key(devnet, client)
    account = Account(client, key.address)
    policies = [SigningPolicy(1, [key.address, create_address()]) for _ in range(2)]
    drafts = [account.prepare_policy(policy).add_signature(key) for policy in policies]
    account.submit_draft(drafts[0])
    with pytest.raises(RejectedError, match="conflict"):
        account.submit_draft(drafts[1])


def test_successor_denies_no_transaction_of_its_predecessor(devnet: Devnet, client: Client, genesis: Genesis) -> None:
    assert Genesis(genesis.document | {"name": f"a after {'0' * 64}"}).is_successor and not genesis.is_successor
    client.genesis.is_successor, key = True, devnet.keys[1]
    foreign = sign_transaction(genesis, key, 136, 0, 1 << 60, [NOOP_TAG], 7)
    with pytest.raises(UnresolvedError, match="has replaced"):
        Account(client, key.address).cancel_transaction(foreign.id, key)
    assert Account(client, key.address, ignore_predecessor=True).cancel_transaction(foreign.id, key)
    with pytest.raises(UnresolvedError, match="has replaced"):
        Wallet(client, key, 136).settle_transactions([foreign])


def test_cancellation_that_has_lost_does_not_vouch_for_an_unseen_id(devnet: Devnet, client: Client) -> None:
    key, transfer = devnet.keys[1], Transfer(create_address(), "USD", 1)
    [loser] = Wallet(client, key, 141).sign_transfers([transfer])
    Wallet(client, key, 141).send_transfer(transfer)
    with pytest.raises(UnresolvedError, match="only the signed transaction"):
        Account(client, key.address).cancel_transaction(loser.id, key)


def test_old_cancellation_on_a_retired_node_does_not_deny_a_payment_of_the_successor(
    devnet: Devnet, client: Client, genesis: Genesis, monkeypatch: pytest.MonkeyPatch
) -> None:
    key, fetch_from_all = devnet.keys[1], client.pool.fetch_from_all
    [cancelled] = Wallet(client, key, 143).sign_transfers([Transfer(create_address(), "USD", 1)])
    assert Account(client, key.address).cancel_transaction(cancelled.id, key)

    def fetch_from_retired_nodes(*arguments: Any) -> list[Any]:
        return [answer | {"withheld_reason": "insufficient_signers"} for answer in fetch_from_all(*arguments)]

    monkeypatch.setattr(client.pool, "fetch_from_all", fetch_from_retired_nodes)
    foreign = sign_transaction(genesis, key, 143, 0, 1 << 60, [NOOP_TAG], 7)
    with pytest.raises(UnresolvedError):
        Account(client, key.address).cancel_transaction(foreign.id, key)
    with pytest.raises(UnresolvedError, match="successor"):
        Account(client, key.address).prepare_cancellation(foreign.id)


def test_journal_entry_resolves_the_cancellation_of_an_unseen_loser(devnet: Devnet, client: Client) -> None:
    key, transfer = devnet.keys[1], Transfer(create_address(), "USD", 1)
    wallet, account = Wallet(client, key, 144), Account(client, key.address)
    loser = abandon_transfer(wallet, transfer)
    # The gap filler of this cancellation takes the first slot.
    assert account.cancel_transaction(wallet.sign_transfers([transfer])[0].id, key)
    with pytest.raises(UnresolvedError, match="only the signed transaction"):
        account.cancel_transaction(loser.id[:-8] + "0" * 8, key)
    assert account.cancel_transaction(loser.id, key)


def test_mistyped_id_whose_original_arrives_during_the_cancellation_is_refused(
    devnet: Devnet, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    key = devnet.keys[1]
    _, original = Wallet(client, key, 145).sign_transfers([Transfer(create_address(), "USD", 1)] * 2)
    account = Account(client, key.address)
    settle_transactions = account._settle_transactions

    def settle_with_original(transactions: list[Transaction], timeout: float, max_risk: float) -> Any:
        return settle_transactions([*transactions, original], timeout, max_risk)

    monkeypatch.setattr(account, "_settle_transactions", settle_with_original)
    with pytest.raises(InvalidInputError, match="mistyped"):
        account.cancel_transaction(original.id[:32] + "00" + original.id[34:], key)


@pytest.mark.parametrize("is_in_block", [False, True])
def test_cancellation_of_an_earlier_attempt_does_not_deny_a_keyed_payment(
    devnet: Devnet, client: Client, is_in_block: bool
) -> None:
    key, transfer = create_funded_key(devnet, client), Transfer(create_address(), "USD", 1)
    wallet, account = Wallet(client, key), Account(client, key.address)
    intercept_first_submission(wallet, lambda signed: is_in_block or account.cancel_transaction(signed.id, key))
    with pytest.raises(RejectedError) as rejection:
        wallet.send_transfer(transfer, idempotency_key="a")
    assert account.cancel_transaction(rejection.value.status.id, key)
    Wallet(client, devnet.keys[1], 130).send_transfer(Transfer(key.address, "USD", 1))
    outcome = wallet.send_transfer(transfer, idempotency_key="a")
    with pytest.raises(UnresolvedError, match=outcome.id):
        account.cancel_transaction(rejection.value.status.id, key)


def abandon_transfer(wallet: Wallet, transfer: Transfer) -> Transaction:
    """Returns a transaction that is in the journal and on no node."""
    signed = []

    def interrupt_call(transaction: Transaction) -> None:
        signed.append(transaction)
        raise KeyboardInterrupt

    intercept_first_submission(wallet, interrupt_call)
    with pytest.raises(KeyboardInterrupt):
        wallet.send_transfer(transfer)
    return signed[0]


@pytest.mark.parametrize("is_in_block", [False, True])
@pytest.mark.parametrize("is_keyed", [False, True])
def test_cancellation_does_not_deny_the_row_that_has_paid_its_transfer(
    devnet: Devnet, client: Client, tmp_path: Path, is_in_block: bool, is_keyed: bool
) -> None:
    key, transfer = devnet.keys[1], Transfer(create_address(), "USD", 1, "INV-1")
    wallet = Wallet(client, key, 147)
    if is_in_block:
        [target] = wallet.sign_transfers([transfer, Transfer(create_address(), "USD", 2**56)], 2)
        wallet.settle_transactions([target])
    else:
        target = abandon_transfer(wallet, transfer)
    assert Account(client, key.address).cancel_transaction(target.id, key)
    pay_row(devnet, tmp_path, transfer, transfer.recipient if is_keyed else "")
    with pytest.raises(UnresolvedError, match="may be another attempt"):
        Account(client, key.address).cancel_transaction(target.id, key)


def test_journal_reveals_a_mistyped_sequence_number(devnet: Devnet, client: Client) -> None:
    key = devnet.keys[1]
    original = abandon_transfer(Wallet(client, key, 148), Transfer(create_address(), "USD", 1))
    with pytest.raises(InvalidInputError, match=original.id):
        Account(client, key.address).cancel_transaction(original.id[:32] + "01" + original.id[34:], key)


def test_search_finds_a_reference_that_was_paid_as_a_text_formula(devnet: Devnet, client: Client) -> None:
    transfer = Transfer(create_address(), "USD", 1, '="00123"')
    Wallet(client, devnet.keys[1], 142).send_transfer(transfer)
    assert client.find_transfers(transfer.recipient, "123").events


@pytest.mark.parametrize(("cell", "reference"), [("Zurich", '"Zurich"'), ("123", '="00123"')])
def test_row_excludes_a_transfer_that_differs_in_its_quotation_marks(
    devnet: Devnet, client: Client, tmp_path: Path, cell: str, reference: str
) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1], 146), Transfer(create_address(), "USD", 1, reference)
    intercept_first_submission(wallet, lambda _: pay_row(devnet, tmp_path, transfer._replace(reference=cell)))
    wallet.send_transfer(transfer)
    assert client.get_balances(transfer.recipient)["USD"] == 1
    with pytest.raises(InvalidInputError, match="a row of"):
        wallet.send_transfer(transfer, idempotency_key=f"quoted-{cell}")


@pytest.mark.parametrize(
    ("cell", "reference"),
    [('="00123"', "00123"), ("o\u2019brien", "O\u2019Brien"), ('="00123"', "123"), ("a-1 \u2013 b", "A-1 - B")],
)
def test_keyed_transfer_finds_a_row_in_the_lane_of_an_earlier_release(
    devnet: Devnet, client: Client, cell: str, reference: str
) -> None:
    key, row = create_funded_key(devnet, client), Transfer(create_address(), "NIL", "0.01", cell)
    lane, operations = _compute_text_lane(row.recipient, cell), [row.to_operation(client.genesis)]
    wallet = Wallet(client, key)
    assert wallet.settle_transactions([sign_transaction(client.genesis, key, lane, 0, 1 << 60, operations)])[0].is_final
    with pytest.raises(InvalidInputError, match="a row of"):
        wallet.send_transfer(row._replace(reference=reference), idempotency_key="a")


def test_gap_filler_spares_a_call_that_has_not_sent_yet(devnet: Devnet, client: Client) -> None:
    wallet, transfer = Wallet(client, devnet.keys[1], 140), Transfer(create_address(), "USD", 1)

    def send_next_transaction(_: Transaction) -> None:
        with pytest.raises(UnresolvedError):
            wallet.settle_transactions(wallet.sign_transfers([transfer]), timeout=5)

    intercept_first_submission(wallet, send_next_transaction)
    wallet.send_transfer(transfer)


def test_zero_is_not_the_empty_reference(devnet: Devnet, client: Client) -> None:
    wallet, recipient = Wallet(client, devnet.keys[1], 149), create_address()
    transfers = [Transfer(recipient, "USD", 1, reference) for reference in ("", "0000")]
    outcomes = wallet.settle_transactions(wallet.sign_transfers(transfers))
    assert [event.outcome.id for event in client.find_transfers(recipient, "0").events] == [outcomes[1].id]
    assert compute_reference_lane(recipient, "0000") == compute_reference_lane(recipient, "")


def test_keyed_call_that_waits_behind_a_cancellation_signs_nothing(
    devnet: Devnet, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    key, transfer = create_funded_key(devnet, client), Transfer(create_address(), "NIL", "0.01")
    wallet, fetch_lane_head = Wallet(client, key), _shared_lane.fetch_lane_head
    cancellation = sign_transaction(client.genesis, key, hash_idempotency_key("a")[0], 0, 1 << 60, [NOOP_TAG], 0)

    def fetch_head_with_cancellation(*arguments: Any) -> _shared_lane.LaneHead:
        monkeypatch.setattr(_shared_lane, "fetch_lane_head", fetch_lane_head)
        head = fetch_lane_head(*arguments)._replace(pending_encodings={cancellation.to_hex()})
        wallet.settle_transactions([cancellation])
        return head

    monkeypatch.setattr(_shared_lane, "fetch_lane_head", fetch_head_with_cancellation)
    with pytest.raises(InvalidInputError, match=cancellation.id):
        wallet.send_transfer(transfer, idempotency_key="a")
    assert wallet.send_transfer(transfer, idempotency_key="a").is_final


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("is_record_directory_writable", [False, True])
def test_call_that_ends_after_removing_its_entry_pays_once(
    devnet: Devnet, client: Client, tmp_path: Path, is_killed: bool, is_record_directory_writable: bool
) -> None:
    if not is_record_directory_writable:
        (tmp_path / "returned-v1").touch()
    transfer, remove_call_files = Transfer(create_address(), "USD", 1), _journal._remove_call_files

    def end_call(path: Path) -> None:
        remove_call_files(path)
        if is_killed:
            os._exit(1)
        raise KeyboardInterrupt

    def send_transfer() -> None:
        _journal._remove_call_files = end_call
        Wallet(client, devnet.keys[1], 150).send_transfer(transfer)

    process = multiprocessing.get_context("fork").Process(target=send_transfer)
    process.start()
    process.join()
    with pytest.raises(AmbiguousRetryError) if is_killed else nullcontext():
        Wallet(client, devnet.keys[1], 150).send_transfer(transfer, is_retry=True)
    assert client.get_balances(transfer.recipient)["USD"] == 1


def test_cancellation_of_a_batch_does_not_ask_all_nodes_for_each_transfer(
    devnet: Devnet, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    key, paths, fetch_from_all = devnet.keys[1], [], client.pool.fetch_from_all
    wallet = Wallet(client, key, 151)
    transfers = [Transfer(create_address(), "USD", 2**56, f"INV-{index}") for index in range(50)]
    [outcome] = wallet.settle_transactions(wallet.sign_transfers(transfers, len(transfers)))
    monkeypatch.setattr(client.pool, "fetch_from_all", lambda path: paths.append(path) or fetch_from_all(path))
    assert Account(client, key.address).cancel_transaction(outcome.id, key).is_cancelled
    assert len(paths) < len(transfers)


@pytest.mark.parametrize(("asset", "reference"), [("USD", "INV-1"), ("GOLD:{issuer}", "Geb\xfchr")])
def test_cancellation_does_not_deny_a_keyed_row_without_a_reference_lock(
    devnet: Devnet, client: Client, tmp_path: Path, asset: str, reference: str
) -> None:
    key = devnet.keys[1]
    transfer = Transfer(create_address(), asset.format(issuer=key.address), 1, reference)
    target = abandon_transfer(Wallet(client, key, 152), transfer)
    pay_row(devnet, tmp_path, transfer._replace(reference="other"))
    assert Account(client, key.address).cancel_transaction(target.id, key).is_cancelled
    pay_row(devnet, tmp_path, transfer, transfer.recipient, "--ignore-other-transfers")
    with pytest.raises(UnresolvedError, match="may be another attempt"):
        Account(client, key.address).cancel_transaction(target.id, key)
    run_command("cancel", target.id, "--key", devnet.key_files[1], "--node", devnet.urls[0], expected_exit_code=3)
