#!/usr/bin/env python3
"""Times a statement of ten old heights, or with `--whole` of a million transfers, with each binary in turn."""

import argparse
import json
import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.request import urlopen

RUN_COUNT = 5


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def prepare_statement(stack: ExitStack, binary: str, transfers_per_transaction: int, is_whole: bool) -> list[object]:
    """Starts a devnet of one node and two accounts, fills its history, and returns the statement's command."""
    parent_directory = Path(stack.enter_context(TemporaryDirectory()))
    directory, accounts_file = parent_directory / "devnet", parent_directory / "accounts.csv"
    accounts_file.write_text(f"account_index,broker_index,asset,balance\n0,0,USD,{2**58}\n1,1,USD,{2**58}\n")
    command = [binary, "devnet", "--nodes", "1", "--data-directory", str(directory), "--accounts", str(accounts_file)]
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    stack.callback(process.terminate)
    while not (directory / "devnet.json").exists() and process.poll() is None:
        time.sleep(0.1)
    url = json.loads((directory / "devnet.json").read_text())["nodes"][0]["api_url"]
    run_command(binary, "load", "--devnet", directory, "--rate", 10, "--duration", "15s")
    with urlopen(f"{url}/v1/status") as response:
        height = json.load(response)["final_height"] // 2
    load_options = ["--rate", 20_000, "--duration", "50s", "--transfers-per-transaction", transfers_per_transaction]
    run_command(binary, "load", "--devnet", directory, *load_options)
    heights = [] if is_whole else ["--from-height", height, "--to-height", height + 9]
    return [binary, "statement", "--node", url, "--key", directory / "account-keys/0.key", *heights]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--transfers-per-transaction", type=int, default=1)
    parser.add_argument("--whole", action="store_true")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        commands = [
            prepare_statement(stack, binary, arguments.transfers_per_transaction, arguments.whole)
            for binary in arguments.binaries
        ]
        for command in commands * RUN_COUNT:
            start_time = time.monotonic()
            with subprocess.Popen(
                list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
            ) as process:
                line_count = sum(chunk.count(b"\n") for chunk in iter(lambda: process.stdout.read(1 << 16), b""))
                _, status, usage = os.wait4(process.pid, 0)
            assert status == 0
            print(
                f"{command[0]}: {line_count} lines in {time.monotonic() - start_time:.3f} s, "
                f"{usage.ru_utime + usage.ru_stime:.1f} s of CPU, {usage.ru_maxrss // 1024} MiB"
            )


if __name__ == "__main__":
    main()
