"""Runs `nilvara devnet`. `NILVARA_BINARY` names the binary, which defaults to the debug build."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from nilvara import Client, Genesis, PaymentStatus, SecretKey, TransactionStatus, Transfer, Wallet

ROOT_DIRECTORY = Path(__file__).resolve().parents[3]
BINARY = os.environ.get("NILVARA_BINARY", str(ROOT_DIRECTORY / "target/debug/nilvara"))
VECTORS_FILE = ROOT_DIRECTORY / "sdk/test-vectors.json"
# 2^53 + 1 cents, which a float cannot hold.
LARGE_AMOUNT = "90071992547409.93"


class Devnet:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes = json.loads((directory / "devnet.json").read_text())["nodes"]
        self.urls = [node["api_url"] for node in self.nodes]
        self.key_files = [directory / f"account-keys/{index}.key" for index in range(4)]
        self.keys = [SecretKey.from_file(path) for path in self.key_files]
        self.client = Client(self.urls, Genesis.from_file(directory / "genesis.json"), state_directory=directory)


def wait_until(condition: Callable[[], object], timeout: float = 180) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout} s"
        time.sleep(0.05)


def create_address() -> str:
    return SecretKey(os.urandom(32)).address


def start_command(*arguments: object) -> subprocess.Popen[str]:
    return subprocess.Popen([BINARY, *map(str, arguments)], stdout=subprocess.PIPE, text=True)


def run_command(*arguments: object, expected_exit_code: int = 0) -> str:
    process = start_command(*arguments)
    output, _ = process.communicate()
    assert process.returncode == expected_exit_code
    return output


@contextmanager
def run_devnet(parent_directory: Path, node_count: int = 4, *extra_options: object) -> Iterator[Devnet]:
    directory, accounts_file = parent_directory / "devnet", parent_directory / "accounts.csv"
    rows = [f"{index},{index},{asset},{2**58}\n" for index in range(4) for asset in ("USD", "EUR")]
    accounts_file.write_text("account_index,broker_index,asset,balance\n" + "".join(rows))
    options = ["--data-directory", directory, "--accounts", accounts_file, "--parameter", "epoch_length=16"]
    with start_command("devnet", "--nodes", node_count, *options, *extra_options) as process:
        try:
            wait_until(lambda: process.poll() is not None or (directory / "devnet.json").exists())
            yield Devnet(directory)
        finally:
            process.terminate()
            process.communicate()


def run_transfer(devnet: Devnet, transfer: Transfer, *options: object, expected_exit_code: int = 0) -> Any:
    """Runs `nilvara transfer` with the second key, and returns its JSON output, if any."""
    arguments = ["--to", transfer.recipient, "--asset", transfer.asset, "--amount", transfer.amount]
    arguments += ["--reference", transfer.reference, "--key", devnet.key_files[1], "--node", devnet.urls[3], "--json"]
    return json.loads(run_command("transfer", *arguments, *options, expected_exit_code=expected_exit_code) or "null")


def wait_for_all_nodes(devnet: Devnet, outcome: PaymentStatus | TransactionStatus) -> None:
    for url in devnet.urls:
        Client(url).wait_for_outcomes([outcome.id])


def create_funded_keys(devnet: Devnet, key_count: int, native_amount: str = "5") -> list[SecretKey]:
    keys, wallet = [SecretKey(os.urandom(32)) for _ in range(key_count)], Wallet(devnet.client, devnet.keys[0], 900)
    transfers = [Transfer(key.address, *funds) for key in keys for funds in [("NIL", native_amount), ("USD", "100")]]
    [outcome] = wallet.settle_transactions(wallet.sign_transfers(transfers, 256))
    assert outcome.is_final
    wait_for_all_nodes(devnet, outcome)
    return keys
