"""Brokers that repeat their calls as the manual instructs, while the calls are killed. They record, and judge nothing.

An intent is one intended payment. Its name is its reference, and its idempotency key if it has one.
"""

import csv
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

from promise_check.network import Network
from promise_check.record import Recorder

from .calls import MACHINE_COUNT, Caller, run_concurrently

ROW_COUNT = 12
OVERDRAFT_AMOUNT = 20_000_000_000_000


class Brokers(Caller):
    """Account 0 pays account 1 in USD. Amounts are major units."""

    def __init__(self, network: Network, recorder: Recorder, binary: Path, seed: int) -> None:
        super().__init__(network, recorder, binary, seed)
        self._keyed_names: list[str] = []
        self.key_files = [network.devnet_directory / f"account-keys/{index}.key" for index in range(2)]
        self.sender, self.recipient = (network.run_command("key", "show", key).stdout.strip() for key in self.key_files)

    def run_intent(self, index: int) -> None:
        scenarios = [
            self.repeat_key,
            self.retry_without_key,
            self.race_cancellation,
            self.race_amounts,
            self.race_overdraft,
            self.pay_before_deadline,
            self.pay_file,
            self.race_offers,
        ]
        self._random.choice(scenarios)(f"ORDER-{index}")
        # After 256 heights, only a node's index prevents a second payment.
        if self._keyed_names:
            self._send_keyed_transfer(self._random.choice(self._keyed_names), 1)

    def repeat_key(self, name: str) -> None:
        self._record_intent(name, "keyed")
        run_concurrently(*[lambda: self._send_keyed_transfer(name, 1)] * 2)
        self._keyed_names.append(name)

    def race_cancellation(self, name: str) -> None:
        self._record_intent(name, "cancellation")
        command = ["cancel", "--key", self.key_files[0], "--idempotency-key", name]
        run_concurrently(lambda: self._send_keyed_transfer(name, 1), lambda: self.repeat_call(name, command))
        self._keyed_names.append(name)

    def race_amounts(self, name: str) -> None:
        self._record_intent(name, "amounts")
        run_concurrently(lambda: self._send_keyed_transfer(name, 1), lambda: self._send_keyed_transfer(name, 2))

    def race_overdraft(self, name: str) -> None:
        self._record_intent(name, "overdraft")
        run_concurrently(
            lambda: self._send_keyed_transfer(name, OVERDRAFT_AMOUNT), lambda: self._send_keyed_transfer(name, 1)
        )

    def pay_before_deadline(self, name: str) -> None:
        self._record_intent(name, "deadline")
        deadline = datetime.now(UTC) + timedelta(seconds=self._random.uniform(0, 3))
        self._send_keyed_transfer(name, 1, "--deadline", deadline.isoformat())

    def retry_without_key(self, name: str) -> None:
        self._record_intent(name, "keyless")
        command, machine = self._build_transfer(name, 1), self._random.randrange(MACHINE_COUNT)
        while (call := self.run_call(name, command, machine))["exit_code"] != 0:
            if call["exit_code"] == 1:
                continue
            if call["outcome"] and call["outcome"]["status"] == "final":
                return
            if self.repeat_call(name, [*command, "--retry"], machine, (0, 1, 4))["exit_code"] != 4:
                return
            # Nothing was abandoned, so a killed call has either sent nothing or seen its outcome.
            if self.repeat_call(name, ["find", self.sender, "--reference", name])["exit_code"] == 0:
                return

    def pay_file(self, name: str) -> None:
        references, path = [f"{name}-ROW-{index}" for index in range(ROW_COUNT)], self.network.directory / f"{name}.csv"
        lines = ["recipient,asset,amount,reference,idempotency_key"]
        for index, reference in enumerate(references):
            self._record_intent(reference, "row" if index % 2 else "keyed")
            lines.append(f"{self.recipient},USD,1,{reference},{'' if index % 2 else reference}")
        path.write_text("\n".join(lines) + "\n")

        def repeat_file(run_index: int) -> None:
            results_file = path.with_suffix(f".results-{run_index}.csv")
            self.repeat_call(name, ["pay", path, "--key", self.key_files[0], "--results", results_file], None, (0,))
            with results_file.open(encoding="utf-8-sig") as file:
                for row in csv.DictReader(file):
                    self.recorder.write_entry("result_row", **row)

        run_concurrently(
            lambda: repeat_file(0), lambda: repeat_file(1), lambda: self._send_keyed_transfer(references[0], 1)
        )

    def race_offers(self, name: str) -> None:
        self._record_intent(name, "offer")
        tasks: list[Callable[[], object]] = []
        for amount in (1, 2):
            path = self.network.directory / f"{name}-{amount}.json"
            command = ["exchange", "offer", "--key", self.key_files[0], "--taker", self.recipient, "--output", path]
            command += ["--pay", amount, "USD", "--receive", 1, "EUR", "--reference", name, "--idempotency-key", name]
            command += ["--expires-in", self._random.choice(["25s", "10m"])]
            self.repeat_call(name, command, None, (0,))
            acceptance = ["exchange", "accept", path, "--key", self.key_files[1]]
            tasks.append(partial(self.repeat_call, name, acceptance, amount=amount))
        if self._random.random() < 0.5:
            tasks.append(lambda: self.repeat_call(name, ["exchange", "withdraw", path, "--key", self.key_files[0]]))
        run_concurrently(*tasks)

    def inject_double_payment(self, name: str) -> None:
        """Pays one intent under two keys, which the checks must report."""
        self._record_intent(name, "keyed")
        for key in (name, f"{name}-COPY"):
            self.repeat_call(name, [*self._build_transfer(name, 1), "--idempotency-key", key])

    def _record_intent(self, name: str, kind: str) -> None:
        self.recorder.write_entry("intent", name=name, kind=kind)

    def _build_transfer(self, name: str, amount: int) -> list[object]:
        options = ["--to", self.recipient, "--amount", amount, "--asset", "USD", "--reference", name]
        return ["transfer", "--key", self.key_files[0], *options]

    def _send_keyed_transfer(self, name: str, amount: int, *options: str) -> None:
        command = [*self._build_transfer(name, amount), "--idempotency-key", name, *options]
        self.repeat_call(name, command, amount=amount)
