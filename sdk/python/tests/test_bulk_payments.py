"""`nilvara pay` and `nilvara statement` as real processes, checked with this SDK."""

import csv
import json
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from itertools import takewhile
from pathlib import Path
from threading import Event

import pytest

from devnet import Devnet, create_address, run_command, start_command, wait_until
from nilvara import Account, Client, Draft, PaidRowError, RejectedError, Transfer, VerificationError, Wallet
from nilvara._batch import Batch
from nilvara._paid_rows import Row
from nilvara._payment_call import PaymentCall
from servers import Request, create_refusal, run_server


def test_killed_and_concurrent_runs_pay_each_row_once(devnet: Devnet, tmp_path: Path) -> None:
    sender, recipient = devnet.keys[3].address, create_address()

    def prepare_command(node_index: int, references: Iterable[object]) -> list[object]:
        path, rows = tmp_path / f"{node_index}.csv", [f"{recipient};usd;1,00;INV-{text}\r\n" for text in references]
        path.write_text("Payments\r\nRecipient;Asset;Amount;Reference\r\n" + "".join(rows), "utf-8-sig")
        return ["pay", path, "--key", devnet.key_files[3], "--node", devnet.urls[node_index], "--json"]

    def count_payments() -> int:
        return int(devnet.client.get_balances(recipient)["USD"])

    def has_pending_batch() -> bool:
        account = devnet.client.pool.nodes[0].fetch_json(f"accounts/{sender}")
        return account.get("oldest_pending_checked_height") is not None

    command = prepare_command(0, range(500))
    assert json.loads(run_command(*command, "--dry-run"))["unpaid_totals"] == {"USD": "50000"}
    run_command(*command, "--results", command[1], expected_exit_code=1)
    assert not has_pending_batch() and not count_payments()
    with start_command(*command) as process:
        wait_until(lambda: has_pending_batch() or count_payments())
        process.kill()
    command = [*prepare_command(1, range(250, 750)), "--timeout", "500ms"]
    run_command(*command, expected_exit_code=3)
    with start_command(*prepare_command(2, reversed(range(900)))) as process:
        summary = json.loads(run_command(*prepare_command(3, range(1000))))
        process.communicate()
    assert process.returncode == 0
    assert summary["paid_count"] + summary["already_paid_count"] == 1000
    assert json.loads(run_command(*prepare_command(3, range(1000))))["already_paid_count"] == 1000
    results = list(csv.DictReader(Path(summary["results_file"]).read_text("utf-8-sig").splitlines()))
    assert (results[7]["row"], results[7]["status"], results[7]["reference"]) == ("10", "already_paid", "INV-7")
    assert devnet.client.get_balances(recipient)["USD"] == 1000

    options = ["--devnet", devnet.directory, "--genesis", devnet.directory / "genesis.json", "--raw-references"]
    rows = list(csv.DictReader(run_command("statement", sender, *options).splitlines()))
    assert sorted(int(row["reference"].removeprefix("INV-")) for row in rows if row["kind"] == "outgoing") == list(
        range(1000)
    )
    closing_balances = {row["asset"]: Decimal(row["balance"]) for row in rows if row["kind"] == "closing_balance"}
    assert closing_balances == devnet.client.get_balances(sender)


def test_keyed_transfer_refuses_an_invoice_that_a_keyless_row_has_paid(devnet: Devnet, tmp_path: Path) -> None:
    recipient, path, wallet = create_address(), tmp_path / "payments.csv", Wallet(devnet.client, devnet.keys[2])
    path.write_text(f"recipient,asset,amount,reference\n{recipient},USD,5.00,INV-1\n{recipient},USD,5.00,17\n")
    run_command("pay", path, "--key", devnet.key_files[2], "--node", devnet.urls[0])
    devnet.client.get_balances(recipient)
    for reference in ("INV-1", " inv\u20131", '="017"'):
        with pytest.raises(PaidRowError):
            wallet.send_transfer(Transfer(recipient, "USD", 5, reference), idempotency_key=recipient)
    account = Account(devnet.client, wallet.address, retention_key=devnet.keys[2])
    with pytest.raises(PaidRowError):
        account.prepare_transfers([Transfer(recipient, "USD", 5, "INV-1")], idempotency_key=recipient)
    assert account.prepare_transfers([Transfer(recipient, "USD", 5, "INV-3")], idempotency_key=f"{recipient}-draft")
    terms = ["--to", recipient, "--asset", "USD", "--amount", "5", "--reference", "INV-1", "--node", devnet.urls[0]]
    run_command("transfer", "--key", devnet.key_files[2], *terms, "--idempotency-key", recipient, expected_exit_code=1)
    wallet.send_transfer(Transfer(recipient, "USD", 5, "INV-2"), idempotency_key=recipient)
    assert devnet.client.get_balances(recipient)["USD"] == 15


def test_every_kind_of_transfer_yields_to_a_row_that_settles_after_its_look_up(devnet: Devnet, tmp_path: Path) -> None:
    recipient, path, key = create_address(), tmp_path / "payments.csv", devnet.keys[2]
    # Rust and Python must derive one lock from each of these, also for the row's copy in ASCII.
    references = {"INV-1": "", "INV-2": "", "INV-3": "", "INV-4": "", "Geb\xfchr \u20ac 7": "a", "\u0421\u0447 7": "b"}
    rows = [f"{recipient},USD,5.00,{text},{suffix and recipient + suffix}\n" for text, suffix in references.items()]
    path.write_text("recipient,asset,amount,reference,idempotency_key\n" + "".join(rows), "utf-8")
    transfers = [Transfer(recipient, "USD", 5, text.replace("\xfc", "?")) for text in references]
    account = Account(devnet.client, key.address, retention_key=key)
    draft = account.prepare_transfers([transfers[3]], idempotency_key=f"{recipient}-3").add_signature(
        key, devnet.client
    )
    assert isinstance(draft.body, Batch)
    body = draft.body._replace(payments=[draft.body.payments[0]._replace(secondary_id=b"")])
    with pytest.raises(VerificationError, match="lacks the lock"):
        Draft(draft.genesis, draft.kind, draft.policy, body).add_signature(key, devnet.client)
    submitted_ids, is_released, cursor = set[str](), Event(), devnet.client.get_latest_cursor()

    def hold_submissions(request: Request) -> None:
        if request.path.startswith("/v1/transactions") and not is_released.is_set():
            submitted_ids.update(text for _, _, _, text in transfers if text.encode() in request.body)
            return request.send_json(create_refusal("overloaded", is_retryable=True), 429)
        response = request.forward_to(devnet.urls[0])
        request.send_content(response.data, response.status)

    with run_server(hold_submissions) as url, ThreadPoolExecutor(5) as executor:
        wallet = Wallet(Client(url, devnet.client.genesis), key)
        calls = [
            executor.submit(wallet.send_transfer, transfers[0], idempotency_key=f"{recipient}-0"),
            executor.submit(wallet.send_transfer, transfers[1]),
            executor.submit(wallet.create_hold, transfers[2], 3600, idempotency_key=f"{recipient}-2"),
            *(wallet.start_transfer(transfers[index], idempotency_key=f"{recipient}-{index}") for index in (4, 5)),
        ]
        try:
            wait_until(lambda: len(submitted_ids) == len(calls))
            run_command("pay", path, "--key", devnet.key_files[2], "--node", devnet.urls[0])
        finally:
            is_released.set()
        assert [type(call.exception()) for call in calls] == [PaidRowError] * 3 + [type(None)] * 2
    # After a row with a key, the second attempt is another payment.
    last_id = Wallet(devnet.client, key).cancel_payment(recipient).outcome.id
    reasons = [
        payment.reason
        for event in takewhile(
            lambda event: event.outcome.id != last_id, devnet.client.follow_events(key.address, cursor)
        )
        for payment in event.payments
    ]
    assert reasons.count("conflict") == len(calls)
    with pytest.raises(PaidRowError):
        Draft.from_json(draft.to_json()).add_signature(key, devnet.client)
    with pytest.raises(RejectedError, match="conflict"):
        account.submit_draft(draft)
    assert devnet.client.get_balances(recipient)["USD"] == 40


def test_keys_with_one_secondary_id_settle_in_separate_batches(devnet: Devnet) -> None:
    transfers = dict.fromkeys(["order-1038292", "order-1282297"], Transfer(create_address(), "USD", 1, "FX"))
    assert all(status.is_final for status in Wallet(devnet.client, devnet.keys[2]).send_transfers(transfers).values())


def test_keyless_transfer_asks_for_the_history_of_its_row(devnet: Devnet, tmp_path: Path) -> None:
    recipient, path, key = create_address(), tmp_path / "payments.csv", devnet.keys[2]
    path.write_text(f"recipient,asset,amount,reference\n{recipient},USD,5.00,INV-1\n")
    run_command("pay", path, "--key", devnet.key_files[2], "--node", devnet.urls[0])
    has_history = True

    def lack_history(request: Request) -> None:
        document = request.forward_to(devnet.urls[0]).json()
        if "payments/lookup" in request.path:
            is_waived, results = json.loads(request.body)["from_height"], document["results"]
            if is_waived and len(results) > 1:
                results[1] |= {"status": "not_found", "position": None}
            elif not (is_waived or has_history):
                for result in results:
                    result |= {"status": "unknown", "reason": "history_unavailable", "position": None}
        request.send_json(document)

    with run_server(lack_history) as url:
        wallet = Wallet(Client(url, devnet.client.genesis), key)
        with pytest.raises(PaidRowError):
            wallet.send_transfer(Transfer(recipient, "USD", 5, "INV-1"))
        has_history = False
        assert wallet.send_transfer(Transfer(recipient, "USD", 5, "INV-2")).is_final


def test_transfer_pays_an_invoice_whose_row_id_another_payment_has_taken(devnet: Devnet) -> None:
    recipient, genesis, wallet = create_address(), devnet.client.genesis, Wallet(devnet.client, devnet.keys[2])
    account = Account(devnet.client, wallet.address, retention_key=devnet.keys[2])
    unpaid, paid = (Transfer(recipient, "USD", 5, reference) for reference in ("INV-1", "INV-2"))
    for transfer, reference in [(unpaid, "FEE-1"), (paid, " inv-2")]:
        row, action = (
            Row.from_transfer(transfer, genesis),
            Transfer(recipient, "USD", 1, reference).to_operation(genesis),
        )
        assert row and wallet._engine.run_call(PaymentCall(bytes.fromhex(row.payment_id), action, 120)).is_final
    with pytest.raises(PaidRowError):
        account.prepare_transfers([paid], idempotency_key=f"{recipient}-draft")
    with pytest.raises(PaidRowError):
        wallet.send_transfer(paid, idempotency_key=recipient)
    assert account.prepare_transfers([unpaid], idempotency_key=f"{recipient}-draft")
    wallet.send_transfer(unpaid, idempotency_key=recipient)
    assert devnet.client.get_balances(recipient)["USD"] == 7
