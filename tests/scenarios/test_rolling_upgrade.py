"""Upgrades a loaded network node by node while the clients of the release pay, and activates block version 5."""

import json
import os
import select
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from founded_network import fetch_json, is_ready
from test_upgrade_under_load import get_final_height, start_process

from devnet import BINARY, create_address, wait_until

RELEASE_BINARY = os.environ.get("NILVARA_PREVIOUS_RELEASE_BINARY", "")
EPOCH_LENGTH = 20


def run_loads(directory: Path, is_finished: threading.Event) -> list[Path]:
    """Repeats the release's load for as long as the upgrade takes, and returns the histories."""
    history_files: list[Path] = []
    while not is_finished.is_set():
        history_files.append(directory / f"history-{len(history_files)}.jsonl")
        options = [
            "--rate=200",
            "--duration=30s",
            f"--seed={len(history_files)}",
            "--history",
            history_files[-1],
            "--json",
        ]
        output = subprocess.check_output([RELEASE_BINARY, "load", "--devnet", directory, *options])
        report = json.loads(output.splitlines()[-1])
        assert report["pending_count"] == 0 and report["final_count"] > 0, report
    return history_files


@pytest.mark.skipif(not RELEASE_BINARY, reason="NILVARA_PREVIOUS_RELEASE_BINARY is not set")
def test_clients_of_the_release_pay_once_through_the_upgrade(tmp_path: Path) -> None:
    directory, recipient = tmp_path / "devnet", create_address()
    with ExitStack() as stack:
        options = [f"--parameter=epoch_length={EPOCH_LENGTH}", "--parameter=snapshot_interval=10"]
        start_process(stack, [RELEASE_BINARY, "devnet", "--nodes=4", "--data-directory", directory, *options])
        wait_until((directory / "devnet.json").exists)
        nodes = json.loads((directory / "devnet.json").read_text())["nodes"]
        wait_until(lambda: all(is_ready(node["api_url"]) for node in nodes))
        executor, is_finished = stack.enter_context(ThreadPoolExecutor(1)), threading.Event()
        stack.callback(is_finished.set)
        loads = executor.submit(run_loads, directory, is_finished)
        key_file = min((directory / "account-keys").iterdir())

        def run_client(binary: str, node: Any, *arguments: object) -> Any:
            command = [binary, *map(str, arguments), "--node", node["api_url"], "--json"]
            return json.loads(subprocess.check_output(command, env={**os.environ, "XDG_STATE_HOME": str(tmp_path)}))

        def pay_invoices(binary: str, node: Any, invoice_count: int) -> None:
            """Pays a growing file with a keyed and a keyless row per invoice number."""
            rows = [
                f"{recipient},USD,1,KEYED-{n},order-{n}\n{recipient},USD,1,INV-{n},\n" for n in range(invoice_count)
            ]
            (tmp_path / "payments.csv").write_text("recipient,asset,amount,reference,idempotency_key\n" + "".join(rows))
            run_client(binary, node, "pay", tmp_path / "payments.csv", "--key", key_file)
            assert run_client(binary, node, "balance", recipient)["balances"]["USD"] == str(200 * invoice_count)

        pay_invoices(RELEASE_BINARY, nodes[0], 1)
        for invoice_count, node in enumerate(nodes, 2):
            descriptor = os.pidfd_open(node["pid"])
            stack.callback(os.close, descriptor)
            signal.pidfd_send_signal(descriptor, [signal.SIGTERM, signal.SIGKILL][invoice_count % 2])
            assert select.select([descriptor], [], [], 60)[0], "the node still runs after 60 s"
            start_process(stack, [BINARY, *node["command"][1:]])
            wait_until(lambda url=node["api_url"]: is_ready(url))
            pay_invoices(RELEASE_BINARY, node, invoice_count)

        assert fetch_json(nodes[0]["api_url"], "network")["parameters"]["block_version"] == 4
        for node in nodes:
            subprocess.check_call([BINARY, "parameters", "approve", "--config", node["config_file"], "block_version=5"])
        wait_until(lambda: fetch_json(nodes[0]["api_url"], "network")["parameters"]["block_version"] == 5)
        height = get_final_height(nodes[0])
        wait_until(lambda: all(get_final_height(node) > height for node in nodes))
        pay_invoices(RELEASE_BINARY, nodes[0], 6)
        pay_invoices(BINARY, nodes[1], 7)

        is_finished.set()
        for history_file in loads.result():
            subprocess.check_call([BINARY, "check-history", history_file, "--intact-disks"])
