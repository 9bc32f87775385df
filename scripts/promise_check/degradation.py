"""The `degradation` schedule: slow links, restored, empty and damaged disks, compacted history and a large state."""

import csv
import hashlib
import os
import shutil
import signal
import time
from dataclasses import asdict
from decimal import Decimal
from functools import partial
from pathlib import Path

from nilvara import Client, SecretKey, Transfer

from .brokers import OPERATION_TIMEOUT, Brokers
from .network import FAULT_DURATION, HONEST_NODES, Network, wait_until
from .record import Recorder

DAMAGED_NODE, RESTORED_NODES, EMPTY_NODE = 1, [3, 4], 7
ACCOUNT_CAPACITY = 6_000
DEVNET_OPTIONS = ["--set=storage.certificate_heights=0", "--set=storage.segment_bytes=262144"]
DEVNET_OPTIONS += [f"--account-capacity={ACCOUNT_CAPACITY}"]
DISK_OPTION = "--replaced-disks=" + ",".join(map(str, [*RESTORED_NODES, EMPTY_NODE]))
PAGE_BYTES = 1_024
COMPACTION_MESSAGE = "compacted a segment first_height=1 "


def wait_for_compaction(network: Network) -> None:
    wait_until(
        lambda: all(COMPACTION_MESSAGE in _read_log(network, index) for index in HONEST_NODES), OPERATION_TIMEOUT
    )


def degrade_network(network: Network, recorder: Recorder) -> None:
    directories = [Path(node["data_directory"]) for node in network.nodes]
    for node_index in RESTORED_NODES:
        network.stop_node(node_index)
        shutil.copytree(directories[node_index], network.directory / f"backup-{node_index}")
    network.restart_nodes(RESTORED_NODES)
    network.record_recovery(recorder)

    print("fault: slow links", flush=True)
    for fault in ["bandwidth 5Mbit", "loss 5%", "delay 200ms"]:
        network.set_link_fault(*fault.split())
    time.sleep(FAULT_DURATION)
    print("fault: slow links and a partition", flush=True)
    network.set_link_fault("partition", "0-3")
    time.sleep(FAULT_DURATION / 2)
    network.set_link_fault("heal")
    network.record_recovery(recorder)

    print("fault: restored, empty and damaged disks on slow links", flush=True)
    network.set_link_fault("bandwidth", "10Mbit")
    network.set_link_fault("loss", "2%")
    stopped_nodes = [DAMAGED_NODE, *RESTORED_NODES, EMPTY_NODE]
    for node_index in stopped_nodes:
        network.stop_node(node_index, signal.SIGKILL)
    for node_index in [*RESTORED_NODES, EMPTY_NODE]:
        shutil.rmtree(directories[node_index])
    for node_index in RESTORED_NODES:
        shutil.move(network.directory / f"backup-{node_index}", directories[node_index])
    for pattern in ["log/*.log", "snapshots/*.snapshot", "state/snapshot-*/tables/*", "index/*.run"]:
        for path in sorted(directories[DAMAGED_NODE].glob(pattern))[:1]:
            _damage_file(path)
    network.restart_nodes(stopped_nodes)
    time.sleep(FAULT_DURATION)
    network.set_link_fault("heal")
    network.record_recovery(recorder)


def probe_capacity(brokers: Brokers) -> None:
    """Exceeds the `account_capacity` of the genesis. One node then takes the state from a snapshot."""
    network, wallet = brokers.network, brokers.create_wallet(brokers.keys["sdk"], 0, 30_001)

    def record_probe(name: str, expected: object, actual: object) -> None:
        brokers.recorder.write_entry("capacity", name=name, expected=expected, actual=actual)

    # The last operations of the stopped load can still create accounts.
    network.record_recovery(brokers.recorder)
    free_count = ACCOUNT_CAPACITY - brokers.create_client(0).get_prices().accounts.count
    recipients = [SecretKey(os.urandom(32)).address for _ in range(free_count + 10)]
    transfers = [Transfer(address, "USD", "0.01") for address in [*recipients, brokers.addresses[1]]]
    results = [outcome.reason for outcome in wallet.settle_transactions(wallet.sign_transfers(transfers))]
    record_probe("new accounts", [free_count + 10, 0], [results[:-1].count(None), results.count("state_full")])
    record_probe("an existing recipient", None, results[-1])
    network.stop_node(EMPTY_NODE)
    shutil.rmtree(network.nodes[EMPTY_NODE]["data_directory"])
    network.restart_nodes([EMPTY_NODE])
    network.record_recovery(brokers.recorder)
    expected = asdict(brokers.create_client(0).get_prices())
    expected["accounts"] = {"count": ACCOUNT_CAPACITY + 10, "capacity": 2**53 - 1, "reserve": Decimal("0.004000")}
    for url in network.urls:
        record_probe(f"prices at {url}", expected, asdict(Client(url, network.genesis).get_prices()))


def probe_old_history(brokers: Brokers) -> None:
    """A node may refuse a statement until it has fetched its old blocks, but its first one must be complete."""
    network, height = brokers.network, min(brokers.network.get_heights("final_height"))
    digests: dict[int, str] = {}

    def record_probe(name: str, expected: object, actual: object) -> None:
        brokers.recorder.write_entry("old_history", name=name, expected=expected, actual=actual)

    def export_statement(node_index: int) -> bool:
        command = ["statement", brokers.recipient, "--to-height", height, "--node", network.urls[node_index]]
        if (process := network.run_command(*command)).returncode == 0:
            rows = [row | {"risk": None} for row in csv.DictReader(process.stdout.splitlines())]
            digests[node_index] = hashlib.sha256(str(rows).encode()).hexdigest()
        return node_index in digests

    for node_index in HONEST_NODES:
        wait_until(partial(export_statement, node_index), OPERATION_TIMEOUT)
        record_probe(f"statement of node {node_index}", digests[0], digests.get(node_index))
        wait_until(partial(network.fetch_json, node_index, "blocks/1/transactions"), OPERATION_TIMEOUT)
        path, transaction_id = network.directory / f"old-receipt-{node_index}.json", brokers.transaction_ids[0]
        command = ["receipt", "get", transaction_id, "--output", path, "--node", network.urls[node_index]]
        network.run_command(*command).check_returncode()
        brokers.recorder.write_entry("receipt", id=transaction_id, file=path, checkpoint_file=None)
    for node_index, text in [(0, COMPACTION_MESSAGE), (DAMAGED_NODE, "a stored block is damaged")]:
        record_probe(f"node {node_index} logs {text!r}", True, text in _read_log(network, node_index))


def _read_log(network: Network, node_index: int) -> str:
    return Path(network.nodes[node_index]["log_file"]).read_text()


def _damage_file(path: Path) -> None:
    """Inverts one byte in every page, without replacing the file."""
    content = bytearray(path.read_bytes())
    content[::PAGE_BYTES] = bytes(byte ^ 0xFF for byte in content[::PAGE_BYTES])
    path.write_bytes(content)
