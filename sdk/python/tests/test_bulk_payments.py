"""`nilvara pay` and `nilvara statement` as real processes, checked with this SDK."""

import csv
import json
from collections.abc import Iterable
from decimal import Decimal
from pathlib import Path

import pytest

from devnet import Devnet, create_address, run_command, start_command, wait_until
from nilvara import Account, PaidRowError, Transfer, Wallet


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
