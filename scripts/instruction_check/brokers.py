"""Brokers that queue transfers, trade, hold funds and pay files, while their calls are killed. They judge nothing.

Each intent has two new accounts without currencies, so their balances show what it has moved. Its name is its reference
and its idempotency key. Amounts are major units.
"""

import csv
import os
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

from payment_check.calls import Caller, run_concurrently
from payment_check.chain import derive_payment_id
from promise_check.network import wait_until

from nilvara._address import parse_address

GATEWAY_VERBS = ("transfer", "cancel", "accept", "post")
ROW_COUNT = 300
LONG_DURATION = "900s"
PAIN_STATUSES = {"ACSC": "final", "ACSP": "queued", "RJCT": "failed", "PDNG": "pending"}
CSV_STATUSES = {"paid": "final", "already_paid": "final", "rejected": "failed", "cancelled": "failed"}


class Account(NamedTuple):
    key_file: Path
    address: str


class Brokers(Caller):
    def select_client(self, verb: object) -> tuple[str, list[object]]:
        if verb in GATEWAY_VERBS and self._random.random() < 0.3:
            program = ["env", f"PYTHONPATH={os.pathsep.join(sys.path)}", sys.executable]
            return "gateway", [*program, "-m", "instruction_check.gateway_call", f"--binary={self._binary}"]
        return super().select_client(verb)

    def run_intent(self, index: int) -> None:
        scenarios = [self.race_queue, self.expire_queue, self.offset_queues, self.race_trade, self.expire_trade]
        scenarios += [self.race_hold, self.expire_hold, self.pay_files, self.schedule_file, self.return_payment]
        scenario, name = scenarios[index % len(scenarios)], f"ORDER-{index}"
        payer, payee = self._create_account(f"{name}-PAYER"), self._create_account(f"{name}-PAYEE")
        self.recorder.write_entry("scenario", name=scenario.__name__)
        run_concurrently(*(partial(self._fund_account, account, 10, "NIL") for account in (payer, payee)))
        scenario(name, payer, payee)

    def race_queue(self, name: str, payer: Account, payee: Account) -> None:
        """Two calls queue one key with different amounts, against the funding and perhaps a cancellation."""
        is_cancelled = self._random.random() < 0.5
        self._record_intent(name, payer, is_certain=not is_cancelled)
        tasks = [partial(self._transfer, name, payer, payee, amount, "--queue", LONG_DURATION) for amount in (1, 1, 2)]
        tasks.append(partial(self._fund_account, payer, 10, "USD"))
        if is_cancelled:
            tasks.append(partial(self.repeat_call, name, ["cancel", *self._select_key(name, payer)]))
        self._race_tasks(*tasks)

    def expire_queue(self, name: str, payer: Account, payee: Account) -> None:
        self._record_intent(name, payer, is_certain=False)
        self._race_tasks(
            lambda: self._transfer(name, payer, payee, 1, "--queue", "3s"),
            lambda: self._fund_account(payer, 10, "USD"),
        )

    def offset_queues(self, name: str, payer: Account, payee: Account) -> None:
        """A cycle of two to five accounts without funds, which only netting can settle."""
        others = [self._create_account(f"{name}-{index}") for index in range(self._random.randrange(4))]
        for account in others:
            self._fund_account(account, 10, "NIL")
        tasks = []
        for suffix, (sender, recipient) in enumerate(pairwise([payer, payee, *others, payer])):
            self._record_intent(f"{name}-{suffix}", sender, is_certain=True)
            tasks += [partial(self._transfer, f"{name}-{suffix}", sender, recipient, 5, "--queue", LONG_DURATION)] * 2
        self._race_tasks(*tasks)

    def race_trade(self, name: str, maker: Account, taker: Account) -> None:
        """Two offers with one key are accepted, against the funding, and a withdrawal or the consents to void."""
        ending = self._random.choice(["none", "withdraw", "one void", "two voids"])
        self._record_intent(name, maker, is_certain=ending in ("none", "one void"))
        paths = [self._offer_trade(name, maker, taker, amount, LONG_DURATION) for amount in (1, 2)]
        tasks = [partial(self._accept_trade, name, taker, path, amount) for amount, path in enumerate(paths, 1)]
        tasks += [partial(self._fund_account, maker, 10, "USD"), partial(self._fund_account, taker, 10, "EUR")]
        if ending == "withdraw":
            tasks.append(partial(self.repeat_call, name, ["exchange", "withdraw", paths[0], "--key", maker.key_file]))
        for account in {"one void": [taker], "two voids": [maker, taker]}.get(ending, []):
            tasks.append(partial(self._decide, name, "void", account, maker))
        self._race_tasks(*tasks)

    def expire_trade(self, name: str, maker: Account, taker: Account) -> None:
        """Only the maker has funds before the deadline, unless the taker's funding wins the race."""
        self._record_intent(name, maker, is_certain=False)
        self._fund_account(maker, 10, "USD")
        path = self._offer_trade(name, maker, taker, 1, "10s")
        self._race_tasks(
            lambda: self._accept_trade(name, taker, path, 1),
            lambda: self._fund_account(taker, 10, "EUR"),
            max_delay=10,
        )

    def race_hold(self, name: str, payer: Account, payee: Account, duration: str = LONG_DURATION) -> None:
        """Rival decisions, and an attempt of the sender to spend the locked funds."""
        self._record_intent(name, payer, is_certain=False)
        self._record_intent(f"{name}-SPEND", payer, is_certain=False)
        self._fund_account(payer, 10, "USD")
        self._transfer(name, payer, payee, 10, "--hold", duration)
        self._race_tasks(
            lambda: self._decide(name, "post", payee, payer, 3),
            lambda: self._decide(name, "post", payee, payer, 4),
            lambda: self._decide(name, "post", payer, payer, 10),
            lambda: self._decide(name, "void", payee, payer),
            lambda: self._transfer(f"{name}-SPEND", payer, payee, 6),
        )

    def expire_hold(self, name: str, payer: Account, payee: Account) -> None:
        self.race_hold(name, payer, payee, "6s")

    def pay_files(self, name: str, payer: Account, payee: Account) -> None:
        """The same rows as pain.001, as CSV and as a single transfer, while one row is cancelled."""
        self._fund_account(payer, 2 * ROW_COUNT, "USD")
        row_names = self._record_rows(name, payer)
        pain_path, csv_path = self._write_pain(name, payer, payee, row_names, 0), self.network.directory / f"{name}.csv"
        lines = [f"{payee.address},USD,1,{row_name},{row_name}\n" for row_name in reversed(row_names)]
        csv_path.write_text("recipient,asset,amount,reference,idempotency_key\n" + "".join(lines))
        self._race_tasks(
            *(partial(self._pay_file, name, payer, path) for path in (pain_path, pain_path, csv_path)),
            lambda: self._transfer(row_names[1], payer, payee, 1),
            lambda: self.repeat_call(row_names[0], ["cancel", *self._select_key(row_names[0], payer)]),
        )

    def schedule_file(self, name: str, payer: Account, payee: Account) -> None:
        """Runs of a pain.001 file start before and after its execution time, while one row is cancelled."""
        self._fund_account(payer, 2 * ROW_COUNT, "USD")
        row_names = self._record_rows(name, payer)
        path = self._write_pain(name, payer, payee, row_names, delay := self._random.uniform(5, 30))
        self._race_tasks(
            *[partial(self._pay_file, name, payer, path, "--schedule")] * 3,
            lambda: self.repeat_call(row_names[0], ["cancel", *self._select_key(row_names[0], payer)]),
            max_delay=delay,
        )
        time.sleep(delay)
        self._pay_file(name, payer, path, "--schedule")

    def return_payment(self, name: str, payer: Account, payee: Account) -> None:
        """The payee could afford to return a queued transfer twice."""
        payment_id = derive_payment_id(name)
        self._record_intent(name, payer, is_certain=True)
        self._record_intent(reference := f"RETURN {payment_id} AC04", payee, is_certain=True)
        run_concurrently(*(partial(self._fund_account, account, 10, "USD") for account in (payer, payee)))
        self._transfer(name, payer, payee, 1, "--queue", LONG_DURATION)
        command = ["return", "--key", payee.key_file, "--sender", payer.address, "--payment-id", payment_id]
        self._race_tasks(*[partial(self.repeat_call, reference, [*command, "--reason", "AC04"], None, (0,))] * 2)

    def _race_tasks(self, *tasks: Callable[[], object], max_delay: float = 4) -> None:
        def run_later(task: Callable[[], object]) -> None:
            time.sleep(self._random.uniform(0, max_delay))
            task()

        run_concurrently(*(partial(run_later, task) for task in tasks))

    def _create_account(self, name: str) -> Account:
        key_file = self.network.directory / f"{name}.key"
        address = self.network.run_command("key", "generate", key_file).stdout.strip()
        self.recorder.write_entry("account", address=address, key=parse_address(address).hex())
        return Account(key_file, address)

    def _fund_account(self, account: Account, amount: int, asset: str) -> None:
        command = ["transfer", "--key", "devnet/account-keys/0.key", "--to", account.address, "--amount", amount]
        command += ["--asset", asset, "--idempotency-key", f"{account.key_file.stem}-{asset}"]

        def try_funding() -> bool:
            result = self.network.run_command(*command, "--devnet", "devnet")
            # The command exits with 3 at once while no node runs.
            if result.returncode != 3:
                result.check_returncode()
            return result.returncode == 0

        if not wait_until(try_funding, 240):
            raise TimeoutError(f"`{command}` has not succeeded within 240 s")

    def _record_intent(self, name: str, sender: Account, is_certain: bool) -> None:
        self.recorder.write_entry(
            "intent", name=name, sender=parse_address(sender.address).hex(), is_certain=is_certain
        )

    def _record_rows(self, name: str, payer: Account) -> list[str]:
        row_names = [f"{name}-ROW-{index}" for index in range(ROW_COUNT)]
        for index, row_name in enumerate(row_names):
            self._record_intent(row_name, payer, is_certain=index > 0)
        return row_names

    def _select_key(self, name: str, account: Account) -> list[object]:
        return ["--key", account.key_file, "--idempotency-key", name]

    def _transfer(self, name: str, sender: Account, recipient: Account, amount: int, *options: str) -> None:
        command = ["transfer", *self._select_key(name, sender), "--to", recipient.address, "--reference", name]
        self.repeat_call(name, [*command, "--amount", amount, "--asset", "USD", *options], amount=amount)

    def _offer_trade(self, name: str, maker: Account, taker: Account, amount: int, duration: str) -> Path:
        path = self.network.directory / f"{name}-{amount}.json"
        command = ["exchange", "offer", *self._select_key(name, maker), "--taker", taker.address, "--reference", name]
        command += ["--pay", amount, "USD", "--receive", 3 * amount, "EUR", "--queue", duration, "--output", path]
        while not path.exists():
            self.run_call(name, command, None)
        return path

    def _accept_trade(self, name: str, taker: Account, path: Path, amount: int) -> None:
        self.repeat_call(name, ["exchange", "accept", path, "--key", taker.key_file, "--binding"], amount=amount)

    def _decide(self, name: str, verb: str, account: Account, sender: Account, amount: int = 0) -> None:
        command = ["instruction", verb, *self._select_key(name, account), "--sender", sender.address]
        self.repeat_call(name, command + (["--amount", amount, "--asset", "USD"] if amount else []), amount=amount)

    def _write_pain(self, name: str, payer: Account, payee: Account, row_names: list[str], delay: float) -> Path:
        execution_time = (datetime.now(UTC) + timedelta(seconds=delay or -3600)).isoformat(timespec="seconds")
        rows = "".join(
            f'<CdtTrfTxInf><PmtId><EndToEndId>{row_name}</EndToEndId></PmtId><Amt><InstdAmt Ccy="USD">1</InstdAmt>'
            f"</Amt><CdtrAcct><Prxy><Id>{payee.address}</Id></Prxy></CdtrAcct></CdtTrfTxInf>\n"
            for row_name in row_names
        )
        (path := self.network.directory / f"{name}.xml").write_text(
            '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>'
            f"<GrpHdr><MsgId>{name}</MsgId><CreDtTm>{execution_time}</CreDtTm><NbOfTxs>{len(row_names)}</NbOfTxs>"
            f"<CtrlSum>{len(row_names)}</CtrlSum><InitgPty/></GrpHdr><PmtInf><PmtInfId>{name}</PmtInfId>"
            f"<PmtMtd>TRF</PmtMtd><ReqdExctnDt><DtTm>{execution_time}</DtTm></ReqdExctnDt><Dbtr/>"
            f"<DbtrAcct><Prxy><Id>{payer.address}</Id></Prxy></DbtrAcct>{rows}</PmtInf></CstmrCdtTrfInitn></Document>\n"
        )
        return path

    def _pay_file(self, name: str, payer: Account, path: Path, *options: str) -> None:
        """Repeats `pay` until its report has no open row, and records the reports of killed runs too."""
        for _ in range(200):
            report_path = path.with_name(f"{name}-report-{self._random.getrandbits(64)}{path.suffix}")
            command = ["pay", path, "--key", payer.key_file, "--results", report_path, *options]
            exit_code = self.run_call(name, command, None)["exit_code"]
            statuses = read_report(report_path) if report_path.exists() else {}
            self.recorder.write_entry("report", name=name, exit_code=exit_code, statuses=statuses)
            report_path.unlink(missing_ok=True)
            if exit_code in (0, 1) and statuses:
                return
        raise TimeoutError(f"{path} has no report after 200 runs")


def read_report(path: Path) -> dict[str, str]:
    """Returns the status of each row of a results file or a pain.002 report."""
    if path.suffix == ".csv":
        with path.open(encoding="utf-8-sig") as file:
            return {row["reference"]: CSV_STATUSES.get(row["status"], row["status"]) for row in csv.DictReader(file)}
    rows = ElementTree.parse(path).iterfind(".//{*}TxInfAndSts")
    return {row.findtext("{*}OrgnlEndToEndId", ""): PAIN_STATUSES[row.findtext("{*}TxSts", "")] for row in rows}
