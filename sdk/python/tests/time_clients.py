"""Times the CLI and both SDKs on a new devnet. Arguments: any of cli, python, rust, latency, history and bulk."""

import itertools
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import chdir, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from devnet import BINARY, Devnet, create_address, run_command, run_devnet, wait_until
from nilvara import Client, RequestError, Transfer, Wallet, verify_receipt

LARGE_COUNT = 100_000
LATENCY_DURATION = 15
HISTORY_LENGTH = int(os.environ.get("HISTORY_LENGTH", 100_000_000))
EXAMPLE_DIRECTORY = Path(BINARY).parent / "examples"


@contextmanager
def time_block(name: str) -> Iterator[None]:
    start_time, start_cpu_time = time.perf_counter(), sum(os.times()[:4])
    yield
    print(f"{name}: {time.perf_counter() - start_time:.4f} s, CPU {sum(os.times()[:4]) - start_cpu_time:.2f} s")


def time_cli(devnet: Devnet, recipients: list[str]) -> None:
    def time_command(name: str, arguments: str, key_index: int | None = 0) -> str:
        key = [] if key_index is None else ["--key", devnet.key_files[key_index]]
        with time_block(f"cli {name}"):
            return run_command(*arguments.split(), *key, "--devnet", devnet.directory)

    outcome = json.loads(time_command("transfer", f"transfer --to {recipients[0]} --amount 1 --asset USD --json"))
    time_command("status", f"status {outcome['id']}", None)
    time_command("receipt get", f"receipt get {outcome['id']} --output receipt.json", None)
    with time_block("cli receipt verify"):
        run_command("receipt", "verify", "receipt.json", "--genesis", devnet.directory / "genesis.json")
    for path in ["0.offer", "1.offer", "2.offer"]:
        terms = f"--taker {devnet.keys[3].address} --pay 1 USD --receive 1 EUR"
        time_command("exchange offer", f"exchange offer {terms} --output {path}")
        time_command("exchange show", f"exchange show {path}", None)
        time_command("exchange accept", f"exchange accept {path}", 3)
    for file_index, row_count in enumerate([1, LARGE_COUNT, LARGE_COUNT, LARGE_COUNT, 1]):
        rows = [f"{recipients[index]},USD,12.50,INV-{file_index}-{index}\n" for index in range(row_count)]
        Path("payments.csv").write_text("recipient,asset,amount,reference\n" + "".join(rows))
        time_command(f"pay {row_count} dry run", "pay payments.csv --dry-run")
        assert json.loads(time_command(f"pay {row_count}", "pay payments.csv --json"))["paid_count"] == row_count
        assert json.loads(time_command(f"pay {row_count} rerun", "pay payments.csv --json"))["paid_count"] == 0
        time_command("statement", "statement --output statement.csv")
        time_command("balance", "balance")
    os.kill(devnet.nodes[0]["pid"], signal.SIGSTOP)
    time_command("transfer, first node paused", f"transfer --to {recipients[0]} --amount 1 --asset USD")
    os.kill(devnet.nodes[0]["pid"], signal.SIGCONT)


def time_python(devnet: Devnet, recipients: list[str]) -> None:
    with time_block("python connect"):
        client = Client(devnet.urls)
        wallet = Wallet(client, devnet.keys[1])
    with time_block("python balances"):
        client.get_balances(wallet.address)
    with time_block("python exchange"):
        offer = wallet.sign_offer(devnet.keys[3].address, pay=("USD", 1), receive=("EUR", 1))
        Wallet(client, devnet.keys[3]).accept_offer(offer)
    for transfer_count, batch_length in [(1, 1), (LARGE_COUNT, 256), (LARGE_COUNT, 1)]:
        size, cursor = f"{transfer_count} by {batch_length}", client.get_latest_cursor()
        transfers = [Transfer(recipient, "USD", "12.50", "invoice 7") for recipient in recipients[:transfer_count]]
        with time_block(f"python sign {size}"):
            transactions = wallet.sign_transfers(transfers, batch_length)
        with time_block(f"python settle {size}"):
            assert all(outcome.is_final for outcome in wallet.settle_transactions(transactions))
        with time_block(f"python follow {size}"):
            events = zip(transactions, client.follow_events(wallet.address, cursor), strict=False)
            assert all(transaction.id == event.outcome.id for transaction, event in events)
        with time_block(f"python get receipt {size}"):
            receipt = client.get_receipt(transactions[0].id)
        with time_block(f"python verify receipt {size}"):
            verify_receipt(receipt, client.genesis)


def time_rust(devnet: Devnet, recipients: list[str]) -> None:
    run_rust_client(devnet)


def run_rust_client(devnet: Devnet, *load_arguments: str) -> None:
    command = [EXAMPLE_DIRECTORY / "time_client", devnet.urls[0], *devnet.key_files[2:4], *load_arguments]
    subprocess.run(command, check=True)


def time_history(devnet: Devnet, recipients: list[str]) -> None:
    """Runs new Rust clients at 10,000/s, before and after `HISTORY_LENGTH` ids are written into their node's index.

    That node restarts with none of its files in the page cache.
    """
    wallet, node = Wallet(devnet.client, devnet.keys[2]), devnet.nodes[0]
    position = wallet.send_transfer(Transfer(recipients[0], "USD", 1), idempotency_key="first").position
    assert position and position.transaction_index == 0
    for _ in range(3):
        run_rust_client(devnet, "10000", "20")
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{node['pid']}/fd/0").exists())
    options = [f"--payment-count={HISTORY_LENGTH}", f"--sender={wallet.address}", f"--height={position.height}"]
    command = [EXAMPLE_DIRECTORY / "index_benchmark", "--data-directory", node["data_directory"], *options]
    subprocess.run(command, check=True)
    for path in filter(Path.is_file, Path(node["data_directory"]).rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def is_node_ready() -> bool:
        with suppress(RequestError):
            return Client(node["api_url"]).get_payment(wallet.address, "second").status == "not_found"
        return False

    with subprocess.Popen(node["command"], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(is_node_ready)
            for _ in range(3):
                run_rust_client(devnet, "10000", "20")
        finally:
            process.terminate()


def time_latency(devnet: Devnet, recipients: list[str]) -> None:
    """Sends open-loop from one account, alternately plain transactions and payments."""
    wallet = Wallet(Client(devnet.urls[:2]), devnet.keys[1], state_directory=".")
    transfer, key_numbers = Transfer(recipients[0], "USD", 1, "invoice 7"), itertools.count()
    wallet.send_transfer(transfer)

    def time_calls(kind: str, rate: int, start_call: Callable[[str], Future[Any]]) -> None:
        latencies, start_time, start_cpu_time = list[float](), time.monotonic(), time.process_time()

        def record_latency(scheduled_time: float, future: Future[Any]) -> None:
            latencies.append(math.inf if future.exception() else time.monotonic() - scheduled_time)

        for index in range(count := rate * LATENCY_DURATION):
            # Even a sleep of 0 releases the GIL, so each overdue call would wait for the threads that a block woke.
            if (delay := start_time + index / rate - time.monotonic()) > 0:
                time.sleep(delay)
            start_call(str(next(key_numbers))).add_done_callback(partial(record_latency, start_time + index / rate))
        wait_until(lambda: len(latencies) == count, 400)
        p50, p99, slowest = (sorted(latencies)[index] for index in (count // 2, count * 99 // 100, -1))
        usage = f"CPU {time.process_time() - start_cpu_time:.1f} s, load average {os.getloadavg()[0]:.0f}"
        print(f"{kind}, {rate}/s: p50 {p50:.2f} s, p99 {p99:.2f} s, slowest {slowest:.2f} s, {usage}", flush=True)

    with ThreadPoolExecutor(5_000) as executor:
        start_thread = executor.submit
        for _ in range(3):
            time_calls(
                "plain", 50, lambda _: start_thread(wallet.settle_transactions, wallet.sign_transfers([transfer]))
            )
            time_calls("futures", 1_200, lambda key: wallet.start_transfer(transfer, idempotency_key=key))
            time_calls("keyless", 50, lambda key: start_thread(wallet.send_transfer, transfer._replace(reference=key)))
            time_calls("threads", 1_200, lambda key: start_thread(wallet.send_transfer, transfer, idempotency_key=key))


def time_bulk(devnet: Devnet, recipients: list[str]) -> None:
    wallet = Wallet(Client(devnet.urls[:2]), devnet.keys[1])
    transfers = {f"bulk-{index}": Transfer(recipient, "USD", 1) for index, recipient in enumerate(recipients)}
    for name in ("send_transfers", "send_transfers repeated"):
        with time_block(f"python {name} {len(transfers)}"):
            assert all(outcome.is_final for outcome in wallet.send_transfers(transfers).values())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, run_devnet(Path(directory)) as running_devnet, chdir(directory):
        addresses = [create_address() for _ in range(LARGE_COUNT)]
        wait_until(lambda: running_devnet.client.get_latest_cursor() != "1-0")
        timers = [time_cli, time_python, time_rust, time_latency, time_history, time_bulk]
        for argument in sys.argv[1:]:
            {timer.__name__: timer for timer in timers}[f"time_{argument}"](running_devnet, addresses)
