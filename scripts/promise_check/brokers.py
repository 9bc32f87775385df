"""Broker operations through the Python SDK and the CLI. They record results, and judge none."""

import csv
import json
import random
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from nilvara import (
    Client,
    Offer,
    PaymentStatus,
    RejectedError,
    RequestError,
    SecretKey,
    Transaction,
    TransactionStatus,
    Transfer,
    TrustAnchor,
    UnresolvedError,
    Wallet,
)
from nilvara.transaction import attach_batch_approvals

from .network import HONEST_NODE_COUNT, HONEST_NODES, Network
from .record import Json, Recorder

ACCOUNT_NAMES = ("sdk", "cli", "pay", "double_spender", "maker", "taker", "recipient")
OPERATION_TIMEOUT = 300.0
LEDGER_TIME_LAG = 5.0

Result = TypeVar("Result")


def retry_request(request: Callable[[], Result]) -> Result:
    """Repeats `request` after an error that leaves no plain transaction to resend."""
    deadline = time.monotonic() + OPERATION_TIMEOUT
    while time.monotonic() < deadline:
        try:
            return request()
        except RequestError:
            pass
        except UnresolvedError as error:
            if error.transactions:
                raise
        time.sleep(1)
    return request()


class Brokers:
    """Each operation takes a round `index`, which selects its lane, its references and its three nodes."""

    def __init__(self, network: Network, recorder: Recorder, seed: int) -> None:
        self.network, self.recorder, self.seed = network, recorder, seed
        self.transaction_ids: list[str] = []
        self.key_files = {name: network.directory / f"{name}.key" for name in ACCOUNT_NAMES}
        for path in self.key_files.values():
            network.run_command("key", "generate", path).check_returncode()
        self.keys = {name: SecretKey.from_file(path) for name, path in self.key_files.items()}
        self.addresses = [key.address for key in self.keys.values()]
        self.recipient = self.keys["recipient"].address
        funder = self.create_wallet(SecretKey.from_file(network.devnet_directory / "account-keys/0.key"), 0, 0)
        transfers = [Transfer(address, asset, 100_000) for address in self.addresses for asset in ("NIL", "USD", "EUR")]
        funder.settle_transactions(funder.sign_transfers(transfers, len(transfers)))
        network.wait_for_new_final_block()

    def list_operations(self) -> list[Callable[[int], None]]:
        return [
            self.send_sdk_transfers,
            self.send_cli_transfer,
            self.spend_slot_twice,
            self.spend_balance_twice,
            self.settle_exchange,
            self.pay_file,
            self.export_statement,
            self.issue_currency,
            self.cancel_payment,
        ]

    def select_urls(self, index: int) -> list[str]:
        return [self.network.urls[(index + offset) % HONEST_NODE_COUNT] for offset in range(3)]

    def create_client(self, index: int) -> Client:
        return Client(self.select_urls(index), self.network.genesis)

    def create_wallet(self, key: SecretKey, index: int, lane: int) -> Wallet:
        return retry_request(lambda: Wallet(self.create_client(index), key, lane))

    def record_answer(self, source: int | str, view: Json) -> None:
        position = view["position"] and [view["position"][name] for name in ("height", "index", "block_hash")]
        fields = {name: view[name] for name in ("id", "status", "reason")}
        self.recorder.write_entry("answer", source=source, position=position, **fields)

    def send_sdk_transfers(self, index: int) -> None:
        client, wallet = self.create_client(index), self.create_wallet(self.keys["sdk"], index, index)
        anchor = retry_request(client.advance_anchor)
        transfers = [Transfer(self.recipient, "USD", "1.25", f"sdk-{index}-{offset}") for offset in range(3)]
        transactions = [self.sign_transfer(wallet, transfer, "transfer", transfer.reference) for transfer in transfers]
        self._submit_transaction(transactions[0], HONEST_NODES)
        max_risk = (1.0, 1e-7, 1e-9)[index % 3]
        for outcome in wallet.settle_transactions(transactions, max_risk=max_risk, on_status=self._record_status):
            self.recorder.write_entry(
                "risk_wait", max_risk=max_risk, risk=outcome.risk.risk, vote_risk=outcome.risk.vote_risk
            )
        self._submit_transaction(transactions[0], HONEST_NODES)
        self._fetch_receipts(index, transactions[0].id, anchor)

    def send_cli_transfer(self, index: int) -> None:
        reference, transaction_file = f"cli-{index}", self.network.directory / f"transfer-{index}.transaction"
        command: list[object] = ["transfer", "--key", self.key_files["cli"], "--to", self.recipient, "--lane", index]
        command += ["--amount", "2.50", "--asset", "EUR", "--reference", reference, "--max-risk", 1e-9, "--json"]
        command += ["--transaction-file", transaction_file]
        start_time = time.monotonic()
        self._run_and_kill(index, command)
        view = json.loads(self.run_until_success(index + 4, command, transaction_file))
        legs = [[self.keys["cli"].address, self.recipient, "EUR", "2.50", reference]]
        self._record_signature(view["id"], "transfer", reference, legs, start_time)
        self.record_answer("cli", view)
        self.recorder.write_entry("risk_wait", max_risk=1e-9, risk=view["risk"], vote_risk=view["vote_risk"])

    def spend_slot_twice(self, index: int) -> None:
        self._spend_twice(index, "same_slot", self.keys["double_spender"], [index, index])

    def spend_balance_twice(self, index: int) -> None:
        key = SecretKey(random.Random(f"{self.seed} key {index}").randbytes(32))
        self.addresses.append(key.address)
        funder = self.create_wallet(self.keys["double_spender"], index, 10_000 + index)
        transfers = [Transfer(key.address, "NIL", 1), Transfer(key.address, "USD", 10)]
        funder.settle_transactions(retry_request(lambda: funder.sign_transfers(transfers, 2)))
        self._spend_twice(index, "same_balance", key, [0, 1])

    def settle_exchange(self, index: int) -> None:
        kind = ("exchange", "unfunded_maker", "exchange", "unfunded_taker", "expired_offer")[index % 5]
        maker, taker, reference = self.keys["maker"], self.keys["taker"], f"exchange-{index}"
        maker_amount = "900000.00" if kind == "unfunded_maker" else "10.85"
        taker_amount = "900000.00" if kind == "unfunded_taker" else "10.00"
        offer_file = self.network.directory / f"offer-{index}.json"
        anchor = retry_request(self.create_client(index).advance_anchor)
        command: list[object] = ["exchange", "offer", "--key", self.key_files["maker"], "--taker", taker.address]
        command += ["--pay", maker_amount, "USD", "--receive", taker_amount, "EUR", "--reference", reference]
        command += ["--expires-in", "15s" if kind == "expired_offer" else "10m", "--output", offer_file]
        self.run_until_success(index, command)
        offer = Offer.from_json(offer_file.read_text(), self.network.genesis)
        legs = [
            [maker.address, taker.address, "USD", maker_amount, reference],
            [taker.address, maker.address, "EUR", taker_amount, reference],
        ]
        acceptance, wallet = self.sign_acceptance(offer), self.create_wallet(taker, index + 4, 0)
        self._record_signature(acceptance.id, kind, reference, legs, time.monotonic())
        if kind == "expired_offer":
            # `accept_offer` refuses an expired offer, so only a transaction that is signed directly tests the ledger.
            time.sleep(max(0.0, offer.deadline.timestamp() + LEDGER_TIME_LAG - time.time()))
            wallet.settle_transactions([acceptance], on_status=self._record_status)
            return
        command = ["exchange", "accept", offer_file, "--key", self.key_files["taker"]]
        self._run_and_kill(index, command)
        with suppress(RejectedError):
            retry_request(lambda: wallet.accept_offer(offer, on_status=self._record_status))
            self.run_until_success(index, command)
            self._fetch_receipts(index, acceptance.id, anchor)
        self._submit_transaction(acceptance, HONEST_NODES)

    def sign_acceptance(self, offer: Offer) -> Transaction:
        batch, key = offer.to_batch(), self.keys["taker"]
        signature = key.sign_message(batch.compute_signing_hashes(self.network.genesis)[1])
        return attach_batch_approvals(batch, offer.maker_approvals, {key.public_key: signature})

    def pay_file(self, index: int) -> None:
        """Pays 300 rows in a random order. The files of the two previous and the two next rounds overlap them."""
        references = [f"INV-{number}" for number in range(100 * index, 100 * index + 300)]
        random.Random(f"{self.seed} rows {index}").shuffle(references)
        self.pay_rows(index, f"payments-{index}", references)

    def pay_rows(self, index: int, name: str, references: list[str], has_keys: bool = False) -> None:
        """Kills one run, and repeats it through the nodes of round `index + 4`."""
        path = self.network.directory / f"{name}.csv"
        lines = ["recipient,asset,amount,reference" + ",idempotency_key" * has_keys]
        lines += [f"{self.recipient},USD,0.75,{reference}" + f",{reference}" * has_keys for reference in references]
        path.write_text("\n".join(lines) + "\n")
        command: list[object] = ["pay", path, "--key", self.key_files["pay"], "--raw-references"]
        self._run_and_kill(index, command)
        self.run_until_success(index + 4, command)
        results = list(csv.DictReader(path.with_suffix(".results.csv").read_text().splitlines()))
        self.recorder.write_entry("pay", references=references, results=results)

    def export_statement(self, index: int) -> None:
        address = self.addresses[index % len(ACCOUNT_NAMES)]
        command: list[object] = ["statement", address, "--genesis", self.network.genesis_file, "--raw-references"]
        rows = list(csv.DictReader(self.run_until_success(index, command).splitlines()))
        self.recorder.write_entry("statement", address=address, rows=rows)

    def issue_currency(self, index: int) -> None:
        """Kills an issue and a redemption, and repeats each through other nodes with the same idempotency key."""
        issuer, holder = self.keys["maker"].address, self.keys["taker"].address
        asset = f"C{index}:{issuer}"
        for sender, recipient, amount in [("maker", holder, 5), ("taker", issuer, 2)]:
            command: list[object] = ["transfer", "--key", self.key_files[sender], "--to", recipient, "--asset", asset]
            command += ["--amount", amount, "--idempotency-key", f"issue-{index}"]
            self._run_and_kill(index, command)
            self.run_until_success(index + 4, command)
        self.run_until_success(index + 4, ["currency", "audit", asset])
        self.recorder.write_entry("issue", asset=asset, holder=holder, expected_balance="3")

    def cancel_payment(self, index: int) -> None:
        """Races a payment against its cancellation at a distant node. Either one can have a lead."""
        wallet, key = self.create_wallet(self.keys["sdk"], index, 0), f"cancellation-{index}"

        def send_transfer() -> None:
            time.sleep(index % 3 / 5)
            with suppress(RejectedError):
                transfer = Transfer(self.recipient, "USD", "1.00", key)
                retry_request(lambda: wallet.send_transfer(transfer, idempotency_key=key))

        command: list[object] = ["cancel", "--idempotency-key", key, "--key", self.key_files["sdk"], "--json"]
        with ThreadPoolExecutor(1) as executor:
            payment = executor.submit(send_transfer)
            output = self.run_until_success(index + 4, command, is_complete=lambda output: "is_cancelled" in output)
        payment.result()
        self.recorder.write_entry("cancellation", reference=key, is_cancelled=json.loads(output)["is_cancelled"])

    def _spend_twice(self, index: int, kind: str, key: SecretKey, lanes: list[int]) -> None:
        """Sends two transfers of 10 USD to nodes that are half of the network apart."""
        group, node_indexes = f"{kind}-{index}", [index % HONEST_NODE_COUNT, (index + 4) % HONEST_NODE_COUNT]
        wallets = [self.create_wallet(key, *pair) for pair in zip(node_indexes, lanes, strict=True)]
        transactions = [
            self.sign_transfer(wallet, Transfer(self.recipient, "USD", "10.00", f"{group}-{side}"), kind, group)
            for side, wallet in enumerate(wallets)
        ]
        for node_index, transaction in zip(node_indexes, transactions, strict=True):
            self._submit_transaction(transaction, range(node_index, node_index + 1))
        for wallet, transaction in zip(wallets, transactions, strict=True):
            wallet.settle_transactions([transaction], on_status=self._record_status)

    def sign_transfer(self, wallet: Wallet, transfer: Transfer, kind: str, group: str) -> Transaction:
        [transaction] = retry_request(lambda: wallet.sign_transfers([transfer]))
        self._record_signature(transaction.id, kind, group, [[wallet.address, *map(str, transfer)]], time.monotonic())
        return transaction

    def _record_signature(
        self, transaction_id: str, kind: str, group: str, legs: list[list[str]], signing_time: float
    ) -> None:
        """No node has the transaction before `signing_time`. The transactions of one `group` compete for funds."""
        fields = {"kind": kind, "group": group, "legs": legs, "signing_time": signing_time}
        self.recorder.write_entry("signed", id=transaction_id, **fields)
        self.transaction_ids.append(transaction_id)

    def _record_status(self, status: PaymentStatus | TransactionStatus) -> None:
        fields = {name: getattr(status, name) for name in ("id", "status", "reason", "position")}
        self.recorder.write_entry("answer", source="sdk", **fields)

    def _submit_transaction(self, transaction: Transaction, node_indexes: Iterable[int]) -> None:
        for node_index in node_indexes:
            if response := self.network.fetch_json(node_index, "transactions", {"transaction": transaction.to_hex()}):
                self.record_answer(node_index, response["results"][0])

    def _fetch_receipts(self, index: int, transaction_id: str, anchor: TrustAnchor) -> None:
        """Fetches one receipt from the genesis with the CLI, and one from `anchor` with the SDK."""
        checkpoint_file, cli_file, sdk_file = (
            self.network.directory / f"{name}-{transaction_id[-16:]}.json"
            for name in ("checkpoint", "cli-receipt", "sdk-receipt")
        )
        checkpoint_file.write_text(anchor.to_json())
        self.run_until_success(index, ["receipt", "get", transaction_id, "--output", cli_file])
        sdk_file.write_text(retry_request(lambda: self.create_client(index).get_receipt(transaction_id, anchor)))
        for file, trusted_file in [(cli_file, None), (cli_file, checkpoint_file), (sdk_file, checkpoint_file)]:
            self.recorder.write_entry("receipt", id=transaction_id, file=file, checkpoint_file=trusted_file)

    def _run_and_kill(self, index: int, command: list[object]) -> None:
        """Sends SIGKILL after 10 ms to 10 s, log-uniformly, unless the command has ended."""
        timeout = 10 ** random.Random(f"{self.seed} {command[0]} {index}").uniform(-2, 1)
        with suppress(subprocess.TimeoutExpired):
            self.network.run_command(*command, "--node", ",".join(self.select_urls(index)), timeout=timeout)

    def run_until_success(
        self,
        index: int,
        command: list[object],
        transaction_file: Path | None = None,
        is_complete: Callable[[str], bool] = lambda _: False,
    ) -> str:
        deadline = time.monotonic() + OPERATION_TIMEOUT
        while time.monotonic() < deadline:
            process = self.network.run_command(*command, "--node", ",".join(self.select_urls(index)))
            is_signed = transaction_file is not None and transaction_file.exists()
            fields = {"exit_code": process.returncode, "error": process.stderr[-400:], "is_signed": is_signed}
            self.recorder.write_entry("command", name=command[0], index=index, **fields)
            if process.returncode == 0 or is_complete(process.stdout):
                return process.stdout
            time.sleep(2)
        raise TimeoutError(f"{command} has not succeeded within {OPERATION_TIMEOUT} s")
