#!/usr/bin/env python3
"""Times `nilvara pay` with new keyed rows on a devnet, its repetition and their statement, and checks each result."""

import argparse
import json
import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

RECIPIENT_COUNT = 100
MODES = ("csv", "pain001", "schedule", "draft")
TRANSFER_TEMPLATE = """      <CdtTrfTxInf>
        <PmtId><EndToEndId>order-{name}</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="USD">0.01</InstdAmt></Amt>
        <CdtrAgt><FinInstnId><BICFI>BANKDEFFXXX</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Nm>Recipient</Nm><PstlAdr><TwnNm>Berlin</TwnNm><Ctry>DE</Ctry></PstlAdr></Cdtr>
        <CdtrAcct><Id><IBAN>DE00{account_index:018}</IBAN></Id></CdtrAcct>
        <RmtInf><Ustrd>INV-{name}</Ustrd></RmtInf>
      </CdtTrfTxInf>
"""


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def time_command(label: str, *arguments: object) -> str:
    start_time = time.monotonic()
    with subprocess.Popen(list(map(str, arguments)), stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout and process.stderr
        output, errors = process.stdout.read(), process.stderr.read()
        _, exit_status, usage = os.wait4(process.pid, 0)
    assert exit_status == 0, errors.decode()
    print(
        f"{label}: {time.monotonic() - start_time:.1f} s, CPU {usage.ru_utime + usage.ru_stime:.1f} s,",
        f"{usage.ru_maxrss >> 10} MiB, load average {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    return output.decode()


def start_devnet(stack: ExitStack, binary: str, directory: Path, node_count: int) -> None:
    command = [binary, "devnet", "--nodes", node_count, "--data-directory", directory]
    process = stack.enter_context(subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL))
    stack.callback(process.terminate)
    while not (directory / "devnet.json").exists() and process.poll() is None:
        time.sleep(0.1)


def write_rows(path: Path, recipients: list[str], row_count: int, value_date: str) -> None:
    with path.open("w") as file:
        file.write("recipient,asset,amount,reference,idempotency_key,value_date\n")
        for index in range(row_count):
            name = f"{path.stem}-{index}"
            file.write(f"{recipients[index % len(recipients)]},USD,0.01,INV-{name},order-{name},{value_date}\n")


def write_initiation(path: Path, sender: str, row_count: int) -> None:
    with path.open("w") as file:
        file.write(
            '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>'
            f"<GrpHdr><MsgId>M</MsgId><NbOfTxs>{row_count}</NbOfTxs></GrpHdr><PmtInf><PmtInfId>P</PmtInfId>"
            "<PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2020-01-01</Dt></ReqdExctnDt>"
            f"<DbtrAcct><Prxy><Id>{sender}</Id></Prxy></DbtrAcct>\n"
        )
        for index in range(row_count):
            file.write(TRANSFER_TEMPLATE.format(name=f"{path.stem}-{index}", account_index=index % RECIPIENT_COUNT))
        file.write("</PmtInf></CstmrCdtTrfInitn></Document>\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--mode", dest="modes", choices=MODES, action="append", help="alternates; default: csv")
    parser.add_argument("options", nargs="*", help="further options of pay, after --")
    arguments = parser.parse_intermixed_args()
    binary, row_count = arguments.binary, arguments.rows
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory())) / "devnet"
        start_devnet(stack, binary, directory, arguments.nodes)
        nodes = ["--devnet", directory]
        key_files = [directory / f"recipient-{index}.key" for index in range(RECIPIENT_COUNT)]
        recipients = [run_command(binary, "key", "generate", path).strip() for path in key_files]
        accounts_file = directory / "recipients.csv"
        accounts = (f"DE00{index:018},{address}\n" for index, address in enumerate(recipients))
        accounts_file.write_text("account,address\n" + "".join(accounts))
        sender_files = {mode: directory / f"account-keys/{index}.key" for index, mode in enumerate(MODES)}
        senders = {mode: run_command(binary, "key", "show", path).strip() for mode, path in sender_files.items()}
        if "draft" in (modes := arguments.modes or ["csv"]):
            policy_file = directory / "policy.json"
            policy = ["--account", senders["draft"], "--threshold", 2, "--signer", ",".join(recipients[:3])]
            run_command(binary, "draft", "set-policy", *policy, "--output", policy_file, *nodes)
            run_command(binary, "draft", "sign", policy_file, "--key", sender_files["draft"], "--offline")
            run_command(binary, "draft", "submit", policy_file, *nodes)
        for run_index, mode in enumerate(modes * arguments.runs):
            rows_file = directory / f"run{run_index}.{'xml' if mode == 'pain001' else 'csv'}"
            command = [binary, "pay", rows_file, *nodes, "--json", *arguments.options]
            payer = ["--key", sender_files[mode]]
            if mode == "pain001":
                write_initiation(rows_file, senders[mode], row_count)
                command += ["--accounts", accounts_file]
            else:
                write_rows(rows_file, recipients, row_count, "2100-01-01" if mode == "schedule" else "")
            if mode == "schedule":
                command += ["--schedule"]
            if mode == "draft":
                payer = ["--draft", draft_file := rows_file.with_suffix(".json")]
                options = ["--prepare-draft", draft_file, "--retention-payer", sender_files["csv"]]
                time_command("draft prepare", *command, "--account", senders[mode], *options)
                for path in key_files[:2]:
                    time_command("draft sign", binary, "draft", "sign", draft_file, "--key", path, *nodes)
            from_height = json.loads(run_command(binary, "status", *nodes, "--json"))["final_height"]
            for status in ("queued", "queued") if mode == "schedule" else ("paid", "already_paid"):
                summary = json.loads(time_command(f"{mode} {status}", *command, *payer))
                assert summary[f"{status}_count"] == row_count, summary
            if mode in ("csv", "pain001"):
                output_file = directory / f"statement{rows_file.suffix}"
                options = ["--from-height", from_height, "--output", output_file]
                time_command(f"statement {output_file.suffix}", binary, "statement", senders[mode], *options, *nodes)
                with output_file.open() as file:
                    assert sum("INV-" in line for line in file) == row_count


if __name__ == "__main__":
    main()
