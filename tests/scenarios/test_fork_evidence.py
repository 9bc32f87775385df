"""A node with a final payment meets a second devnet with the same keys, which has finalized the double spend."""

import os
import select
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import urllib3
from founded_network import fetch_json
from processes import start_process, stop_process
from volumes import mount_new_volume, requires_root

from devnet import Devnet, create_address, run_devnet, wait_until
from nilvara.transaction import Transfer, sign_transaction

OPTIONS = ["--no-proxy", "--parameter", "snapshot_interval=16", "--set", "storage.segment_bytes=32768"]


def spend_first_sequence(devnet: Devnet, recipient: str) -> str:
    """Returns the API path of a payment with the sequence number 0, once it is final on node 0."""
    genesis, url = devnet.client.genesis, devnet.urls[0]
    operation = Transfer(recipient, "USD", "1").to_operation(genesis)
    transaction = sign_transaction(genesis, devnet.keys[0], 0, 0, 1_000_000, [operation])

    def is_final() -> bool:
        urllib3.request("POST", f"{url}/v1/transactions", json={"transaction": transaction.encoding.hex()})
        return fetch_json(url, f"transactions/{transaction.id}").get("status") == "final"

    wait_until(is_final)
    return f"transactions/{transaction.id}"


def create_fork(
    stack: ExitStack, directory: Path, creates_accounts: bool, *rival_options: str
) -> tuple[Devnet, Devnet, str]:
    """Returns a devnet of which only node 0 runs, its rival, and the API path of the first one's payment."""
    devnet = stack.enter_context(run_devnet(directory, 4, *OPTIONS))
    recipients = [create_address() if creates_accounts else key.address for key in devnet.keys[1:3]]
    payment_path = spend_first_sequence(devnet, recipients[0])
    for node in devnet.nodes[1:]:
        # A paused node keeps its port, which the rival could otherwise take.
        os.kill(node["pid"], signal.SIGSTOP)
    shutil.copytree(devnet.directory, directory / "rival/devnet", ignore=shutil.ignore_patterns("nodes", "devnet.*"))
    rival = stack.enter_context(run_devnet(directory / "rival", 4, *OPTIONS, *rival_options))
    spend_first_sequence(rival, recipients[1])
    assert fetch_json(devnet.urls[0], payment_path)["status"] == "final"
    return devnet, rival, payment_path


def connect_rival(stack: ExitStack, devnet: Devnet, rival: Devnet) -> None:
    node = rival.nodes[1]
    stop_process(node["pid"])
    config_file, setting = Path(node["config_file"]), "bootstrap_addresses = ["
    config_file.write_text(config_file.read_text().replace(setting, f'{setting}"{devnet.nodes[0]["peer_address"]}", '))
    node["pid"] = start_process(stack, node["command"]).pid


@requires_root
def test_reported_halt_survives_a_kill_on_a_blocked_disk(tmp_path: Path) -> None:
    with ExitStack() as stack:
        volume = tmp_path / "devnet/nodes/0"
        mount_new_volume(stack, tmp_path / "disk.image", 512 << 20, volume)
        devnet, rival, payment_path = create_fork(stack, tmp_path, True)
        node, url = devnet.nodes[0], devnet.urls[0]

        def is_halted() -> bool:
            return fetch_json(url, payment_path).get("reason") == "halted"

        with ExitStack() as freeze:
            subprocess.run(["fsfreeze", "--freeze", volume], check=True)
            freeze.callback(subprocess.run, ["fsfreeze", "--unfreeze", volume], check=True)
            connect_rival(stack, devnet, rival)
            wait_until(lambda: fetch_json(url, payment_path).get("status") == "pending")
            with suppress(AssertionError):
                wait_until(is_halted, 10)
            if not is_halted():
                freeze.close()
                wait_until(is_halted)
            descriptor = os.pidfd_open(node["pid"])
            os.kill(node["pid"], signal.SIGKILL)
        select.select([descriptor], [], [])
        os.close(descriptor)
        for peer in rival.nodes:
            stop_process(peer["pid"])
        start_process(stack, node["command"])
        wait_until(lambda: fetch_json(url, "status"))
        for _ in range(50):
            assert fetch_json(url, payment_path).get("status") != "final"
            time.sleep(0.2)
        wait_until(is_halted)


@pytest.mark.parametrize("creates_accounts", [True, False])
def test_node_halts_although_the_rival_has_pruned_its_heights(tmp_path: Path, creates_accounts: bool) -> None:
    with ExitStack() as stack:
        devnet, rival, payment_path = create_fork(
            stack, tmp_path, creates_accounts, "--set", "storage.retained_heights=40"
        )
        url = devnet.urls[0]
        tip_height = fetch_json(url, "status")["tip_height"]
        wait_until(lambda: fetch_json(rival.urls[0], "status")["final_height"] > tip_height + 90, 600)
        wait_until(lambda: all("error" in fetch_json(peer, f"blocks/{tip_height + 1}") for peer in rival.urls), 600)
        connect_rival(stack, devnet, rival)

        def is_halted() -> bool:
            # Raises an error if the node has exited.
            status = urllib3.request("GET", f"{url}/v1/status", retries=False).json()
            assert status["final_height"] <= tip_height, "the node has adopted the rival's history"
            return status["withheld_reason"] == "halted"

        wait_until(is_halted)
        for _ in range(50):
            assert is_halted()
            assert fetch_json(url, payment_path)["reason"] == "halted"
            time.sleep(0.2)
