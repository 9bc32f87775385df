#!/usr/bin/env python3
"""Times `nilvara pay` with new keyed rows on a devnet, and then its repetition, and checks both summaries."""

import argparse
import json
import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

RUN_COUNT = 3
RECIPIENT_COUNT = 100


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def start_devnet(stack: ExitStack, binary: str, directory: Path, node_count: int) -> None:
    command = [binary, "devnet", "--nodes", node_count, "--data-directory", directory]
    process = stack.enter_context(subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL))
    stack.callback(process.terminate)
    while not (directory / "devnet.json").exists() and process.poll() is None:
        time.sleep(0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("options", nargs="*", help="further options of pay, after --")
    arguments = parser.parse_intermixed_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory())) / "devnet"
        start_devnet(stack, arguments.binary, directory, arguments.nodes)
        key_files = (directory / f"recipient-{index}.key" for index in range(RECIPIENT_COUNT))
        recipients = [run_command(arguments.binary, "key", "generate", path).strip() for path in key_files]
        sender_file = directory / "account-keys/0.key"
        rows_file = directory / "rows.csv"
        command = [arguments.binary, "pay", rows_file, "--key", sender_file, "--devnet", directory, "--json"]
        for run_index in range(RUN_COUNT):
            rows = (
                f"{recipients[index % len(recipients)]},USD,0.01,INV-{run_index}-{index},order-{run_index}-{index}\n"
                for index in range(arguments.rows)
            )
            rows_file.write_text("recipient,asset,amount,reference,idempotency_key\n" + "".join(rows))
            for status in ("paid", "already_paid"):
                start_time = time.monotonic()
                summary = json.loads(run_command(*command, *arguments.options))
                assert summary[f"{status}_count"] == arguments.rows, summary
                print(f"{status}: {time.monotonic() - start_time:.1f} s, load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
