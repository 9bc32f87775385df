"""Two devnets with the same keys, which have finalized a payment and its double spend."""

import os
import select
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import urllib3
from founded_network import fetch_json
from processes import start_process, stop_process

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


def freeze_volume(stack: ExitStack, volume: Path) -> None:
    subprocess.run(["fsfreeze", "--freeze", volume], check=True)
    stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", volume], check=True)


def restart_without_peers(stack: ExitStack, freeze: ExitStack, devnet: Devnet, rival: Devnet) -> None:
    """Kills node 0, which can end only once `freeze` is closed."""
    descriptor = os.pidfd_open(devnet.nodes[0]["pid"])
    os.kill(devnet.nodes[0]["pid"], signal.SIGKILL)
    freeze.close()
    select.select([descriptor], [], [])
    os.close(descriptor)
    for peer in rival.nodes:
        stop_process(peer["pid"])
    start_process(stack, devnet.nodes[0]["command"])
    wait_until(lambda: fetch_json(devnet.urls[0], "status"))


def assert_not_final(url: str, payment_path: str) -> None:
    for _ in range(50):
        assert fetch_json(url, payment_path).get("status") != "final"
        time.sleep(0.2)
