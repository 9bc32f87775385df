"""Identical calls without a key that time out, are killed and are retried beside each other."""

import random
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path

import pytest

from devnet import Devnet, create_address, run_command
from nilvara import AmbiguousRetryError, Client, Transfer, UnresolvedError, Wallet
from nilvara._attempt import PaymentTerms
from nilvara._journal import PaymentJournal


class JournalCall:
    """Runs the journal's steps of `send_transfer` one at a time, and sends nothing."""

    def __init__(self, wallet: Wallet, transfer: Transfer, is_retry: bool = False) -> None:
        self.wallet, self.transfer, self.stack = wallet, transfer, ExitStack()
        terms = PaymentTerms.from_transfer(transfer, wallet._genesis)
        claim = wallet._journal.claim_entry(wallet._key.account_key, terms, transfer.reference, is_retry)
        self.entry = self.stack.enter_context(claim)

    def sign_payment(self) -> str:
        transaction = self.entry.transaction or self.wallet.sign_transfers([self.transfer])[0]
        self.wallet._journal.save_transaction(self.entry, transaction)
        return transaction.id

    def report_payment(self) -> str:
        with self.stack:
            transaction_id = self.sign_payment()
            self.wallet._journal.remove_entry(self.entry)
        return transaction_id

    def interrupt_call(self) -> None:
        with pytest.raises(KeyboardInterrupt), self.stack:
            raise KeyboardInterrupt


def check_interleaving(wallet: Wallet, transfer: Transfer, seed: int) -> None:
    generator, caller_count = random.Random(seed), 1 + seed % 3
    calls: list[tuple[JournalCall | None, bool]] = [(JournalCall(wallet, transfer), False) for _ in range(caller_count)]
    signed, confirmed = set(), []
    while calls:
        call, is_orphan = calls.pop(generator.randrange(len(calls)))
        action = generator.choice(["sign", "sign", "report", "interrupt", "retry"])
        if call and action == "sign":
            signed.add(call.sign_payment())
            calls.append((call, is_orphan))
        elif call and action == "report":
            signed.add(transaction_id := call.report_payment())
            confirmed += [] if is_orphan else [transaction_id]
        elif call and (is_orphan or action == "interrupt"):
            call.interrupt_call()
            calls += [] if is_orphan else [(None, False)]
        else:
            calls += [(call, True)] if call else []
            try:
                calls.append((JournalCall(wallet, transfer, is_retry=True), False))
            except AmbiguousRetryError:
                assert caller_count > 1, seed
            except UnresolvedError:
                calls.append((None, False))
    assert len(set(confirmed)) == len(confirmed) and len(signed) <= caller_count, seed


def test_confirmed_calls_match_payments_one_to_one(devnet: Devnet, tmp_path: Path) -> None:
    client, transfer = Client(devnet.urls[0]), Transfer(create_address(), "USD", 1)
    for seed in range(300):
        check_interleaving(Wallet(client, devnet.keys[1], state_directory=tmp_path / str(seed)), transfer, seed)


def test_retry_of_another_amount_keeps_the_entry_of_an_interrupted_call(devnet: Devnet, tmp_path: Path) -> None:
    wallet = Wallet(Client(devnet.urls[0]), devnet.keys[1], state_directory=tmp_path)
    transfer = Transfer(create_address(), "USD", 5)
    JournalCall(wallet, transfer).interrupt_call()
    JournalCall(wallet, transfer._replace(amount=50), is_retry=True).report_payment()
    running = JournalCall(wallet, transfer)
    for run_step in (running.sign_payment, running.report_payment):
        run_step()
        with pytest.raises(AmbiguousRetryError):
            JournalCall(wallet, transfer, is_retry=True)
    assert JournalCall(wallet, transfer).report_payment() != running.sign_payment()


@pytest.mark.parametrize(
    ("asset", "tag", "is_identical"),
    [
        ("USD", "tEUR_5_", False),
        ("USD", "tUSD_50_", False),
        ("USD", "tUSD__05", False),
        ("USD", "tUSD_5_", True),
        ("USD:nv1m7fryedd96g5fmgu88e8hdyf7zsafz8welkq6rc9qf0s3q68s8mq7hdt4r", "tUSDYPGTH5DS0QWHR2HS_5_", False),
        ("USD:nv1m7fryedd96g5fmgu88e8hdyf7zsafz8welkq6rc9qf0s3q68s8mq7hdt4r", "tUSD0S3Q68S8MQ7HDT4R_5_", True),
    ],
)
def test_retry_ignores_an_interrupted_command_with_other_terms(
    devnet: Devnet, tmp_path: Path, asset: str, tag: str, is_identical: bool
) -> None:
    wallet = Wallet(Client(devnet.urls[0]), devnet.keys[1], state_directory=tmp_path)
    running = JournalCall(wallet, transfer := Transfer(create_address(), asset, "5.00"))
    transaction_id, path = running.sign_payment(), running.entry.path
    path.with_name(f"{path.name[:32]}-{'0' * 16}-{tag}-x5-{'1' * 16}.call").touch()
    with running.stack:
        if is_identical:
            with pytest.raises(AmbiguousRetryError):
                JournalCall(wallet, transfer, is_retry=True)
        else:
            assert JournalCall(wallet, transfer, is_retry=True).report_payment() == transaction_id


def test_plain_call_skips_permanent_entries(devnet: Devnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    wallet = Wallet(Client(devnet.urls[0]), devnet.keys[1], state_directory=tmp_path)
    transfer = Transfer(create_address(), "USD", 5)
    calls = [JournalCall(wallet, transfer) for _ in range(2)]
    calls[0].sign_payment()
    with pytest.raises(AmbiguousRetryError):
        JournalCall(wallet, transfer, is_retry=True)
    reported_ids = [call.report_payment() for call in calls]
    monkeypatch.setattr(wallet._journal, "_read_attempt", lambda _: pytest.fail("a plain call read a permanent entry"))
    assert JournalCall(wallet, transfer).report_payment() not in reported_ids

    path, terms = calls[0].entry.path, PaymentTerms.from_transfer(transfer, wallet._genesis)
    path.rename(path.with_name(path.name.replace(wallet._genesis.network_id[:8].hex(), "0" * 16)))
    for is_retry in (False, True):
        assert bool(wallet._journal.find_foreign_entry(wallet._key.account_key, terms, "", is_retry)) == is_retry


def test_retry_does_not_confirm_the_payment_that_a_plain_call_has_taken_over(devnet: Devnet, tmp_path: Path) -> None:
    wallet = Wallet(Client(devnet.urls[0]), devnet.keys[1], state_directory=tmp_path)
    first = JournalCall(wallet, transfer := Transfer(create_address(), "USD", 5))
    with first.stack:
        first.sign_payment()
    with JournalCall(wallet, transfer).stack, pytest.raises(AmbiguousRetryError):
        JournalCall(wallet, transfer, is_retry=True)


@pytest.mark.parametrize(("asset", "amount", "is_identical"), [("EUR", 1, False), ("USD", 10, False), ("USD", 1, True)])
def test_failed_retry_keeps_only_the_entry_of_an_identical_call(
    devnet: Devnet, tmp_path: Path, asset: str, amount: int, is_identical: bool
) -> None:
    running = JournalCall(
        Wallet(Client(devnet.urls[0]), devnet.keys[1]), transfer := Transfer(create_address(), "USD", 1)
    )
    terms = ["--key", devnet.key_files[1], "--to", transfer.recipient, "--asset", asset, "--amount", amount]
    run_command("transfer", *terms, "--retry", "--devnet", tmp_path / "missing", expected_exit_code=3)
    running.report_payment()
    assert running.entry.path.exists() == is_identical


def test_cancellation_does_not_create_an_entry_that_its_call_has_removed(
    devnet: Devnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    wallet = Wallet(Client(devnet.urls[0]), devnet.keys[1], state_directory=tmp_path)
    call = JournalCall(wallet, Transfer(create_address(), "USD", 5))
    transaction_id, journal = call.sign_payment(), PaymentJournal(tmp_path, wallet._genesis)

    def lock_directory_after_report() -> AbstractContextManager[None]:
        call.report_payment()
        return wallet._journal._lock_directory()

    monkeypatch.setattr(journal, "_lock_directory", lock_directory_after_report)
    journal.mark_settled_entry(transaction_id)
    assert not list(tmp_path.glob("payments-v1/*.json"))
