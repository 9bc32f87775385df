"""The `maintenance` schedule: ambiguous payments in a partition, an upgrade, a restore and a node without history."""

import csv
import http.client
import re
import shutil
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from urllib.parse import urlsplit

from nilvara import Client, RequestError

from .brokers import OPERATION_TIMEOUT, Brokers
from .network import RECOVERY_TIMEOUT, Network, wait_until
from .record import Recorder

# The index of the node whose data directory is replaced.
REPLACED_NODE = 7
STREAM_LIMIT_PER_CLIENT = 768


def upgrade_nodes(network: Network, recorder: Recorder, binary: Path) -> None:
    time.sleep(25)
    heights_before, urls_before = network.get_heights("final_height"), network.urls
    network.replace_binary(binary)
    if network.urls != urls_before:
        raise RuntimeError(f"the resumed nodes listen on {network.urls}, but the load uses {urls_before}")
    recorder.write_entry("upgrade", heights_before=heights_before, heights_after=network.get_heights("final_height"))
    network.record_recovery(recorder)


def run_maintenance(brokers: Brokers) -> None:
    network = brokers.network
    data_directory, backup_directory = network.nodes[REPLACED_NODE]["data_directory"], network.directory / "backup"
    brokers.settle_exchange(0)
    network.stop_node(REPLACED_NODE)
    shutil.copytree(data_directory, backup_directory)
    command = ["exchange", "accept", network.directory / "offer-0.json", "--key", brokers.key_files["taker"]]
    process = network.run_command(*command, "--node", network.urls[REPLACED_NODE])
    brokers.recorder.write_entry("unknown_outcome", name="accept without a node", expected=3, actual=process.returncode)
    network.restart_nodes([REPLACED_NODE])
    network.record_recovery(brokers.recorder)

    _pay_during_partition(brokers)
    backup_id_count = len(brokers.transaction_ids)
    brokers.send_sdk_transfers(0)

    network.stop_node(REPLACED_NODE)
    shutil.rmtree(data_directory)
    shutil.move(backup_directory, data_directory)
    _start_restored_node(brokers, brokers.transaction_ids[backup_id_count:])
    _probe_client_limit(network, brokers.recorder)


def probe_missing_history(brokers: Brokers) -> None:
    """Queries a node that has joined from a snapshot. Like a pruned node, it lacks the older blocks."""
    network, url = brokers.network, brokers.network.urls[REPLACED_NODE]

    def record_probe(name: str, expected: object, actual: object) -> None:
        brokers.recorder.write_entry("missing_history", name=name, expected=expected, actual=actual)

    network.stop_node(REPLACED_NODE)
    shutil.rmtree(network.nodes[REPLACED_NODE]["data_directory"])
    network.restart_nodes([REPLACED_NODE])
    network.record_recovery(brokers.recorder)
    answers = _fetch_answers(network, REPLACED_NODE, brokers.transaction_ids[:1])
    record_probe("old outcome", [["unknown", "history_unavailable", None]], answers)
    for command in [
        ["pay", network.directory / "pending.csv", "--key", brokers.key_files["pay"]],
        ["statement", brokers.recipient],
        ["receipt", "get", brokers.transaction_ids[0], "--output", network.directory / "unavailable.json"],
    ]:
        exit_codes = [network.run_command(*command, "--node", node).returncode for node in (url, network.urls[0])]
        record_probe(f"{command[0]} without and with the history", [1, 0], exit_codes)
    event = None
    follower = Client(url, network.genesis).follow_payments(brokers.recipient, "1-0")
    with closing(follower), suppress(RequestError):
        event = follower.receive_event(RECOVERY_TIMEOUT)
    record_probe("a follower fails instead of skipping events", None, event)


def _pay_during_partition(brokers: Brokers) -> None:
    network, recorder = brokers.network, brokers.recorder

    def start_transfer(account: str, reference: str, node_index: int, *options: object) -> subprocess.Popen[bytes]:
        command = ["transfer", "--key", brokers.key_files[account], "--to", brokers.recipient, "--amount", "0.75"]
        command += ["--asset", "USD", "--reference", reference, "--node", network.urls[node_index]]
        return network.start_command(f"{reference}.log", *command, *options)

    def start_pay(name: str, node_index: int, *options: object) -> subprocess.Popen[bytes]:
        path = network.directory / f"{name}.csv"
        path.write_text(f"recipient,asset,amount,reference\n{brokers.recipient},USD,0.75,pending\n")
        command = ["pay", path, "--key", brokers.key_files["pay"], "--node", network.urls[node_index]]
        return network.start_command(f"pay-{name}.log", *command, "--raw-references", *options)

    # Both sides still have the same tip height, so only the nonce distinguishes the two transactions.
    network.set_link_fault("partition", "0-3")
    identical_transfers = [start_transfer("cli", "identical", node_index) for node_index in (0, 4)]
    interrupted_transfer = start_transfer("double_spender", "interrupted", 1)
    start_transfer("pay", "pending", 0, "--no-wait").wait(OPERATION_TIMEOUT)
    waiting_pay = start_pay("pending", 2)
    exit_code = start_pay("partitioned", 4, "--timeout", "15s").wait(OPERATION_TIMEOUT)
    actual = [exit_code, (network.directory / "partitioned.results.csv").exists()]
    recorder.write_entry("unknown_outcome", name="pay in a partition", expected=[3, False], actual=actual)
    interrupted_transfer.terminate()
    exit_code = interrupted_transfer.wait(OPERATION_TIMEOUT)
    recorder.write_entry("unknown_outcome", name="transfer after SIGTERM", expected=3, actual=exit_code)
    network.set_link_fault("heal")
    network.record_recovery(recorder)

    saved_files = re.findall(r"--transaction-file (.+)", (network.directory / "interrupted.log").read_text())
    resumed = [start_transfer("double_spender", "interrupted", 5, "--transaction-file", path) for path in saved_files]
    for reference, processes in [("identical", identical_transfers), ("interrupted", resumed)]:
        exit_codes = [process.wait(OPERATION_TIMEOUT) for process in processes]
        recorder.write_entry("transfer_commands", reference=reference, exit_codes=exit_codes)
    waiting_pay.wait(OPERATION_TIMEOUT)
    results = list(csv.DictReader((network.directory / "pending.results.csv").read_text().splitlines()))
    recorder.write_entry("pay", references=["pending"], results=results)


def _start_restored_node(brokers: Brokers, newer_ids: list[str]) -> None:
    """`newer_ids` became final after the backup. The node has no peers at first, for longer than `restart_timeout`."""
    network = brokers.network

    def record_probe(name: str, expected: object, actual: object) -> None:
        brokers.recorder.write_entry("restore", name=name, expected=expected, actual=actual)

    network.set_link_fault("partition", REPLACED_NODE)
    network.restart_nodes([REPLACED_NODE])
    wait_until(lambda: network.fetch_json(REPLACED_NODE, "status"), RECOVERY_TIMEOUT)
    for _ in range(16):
        record_probe("status", "syncing", network.fetch_json(REPLACED_NODE, "status")["withheld_reason"])
        record_probe("stale balance", None, network.fetch_json(REPLACED_NODE, f"accounts/{brokers.recipient}"))
        answers = _fetch_answers(network, REPLACED_NODE, newer_ids)
        record_probe("outcomes without peers", [["unknown", "syncing", None]] * len(newer_ids), answers)
        time.sleep(2)
    network.set_link_fault("heal")
    network.record_recovery(brokers.recorder)
    expected, actual = (_fetch_answers(network, index, brokers.transaction_ids) for index in (0, REPLACED_NODE))
    record_probe("outcomes after catching up", expected, actual)
    is_signing = wait_until(lambda: network.fetch_json(REPLACED_NODE, "status")["is_signing"], RECOVERY_TIMEOUT)
    record_probe("is_signing", True, is_signing)


def _probe_client_limit(network: Network, recorder: Recorder) -> None:
    with ExitStack() as exit_stack:

        def open_stream(source_host: str) -> int:
            host = urlsplit(network.urls[0]).netloc
            connection = http.client.HTTPConnection(host, timeout=10, source_address=(source_host, 0))
            exit_stack.enter_context(closing(connection)).request("GET", "/v1/final-blocks")
            return exit_stack.enter_context(connection.getresponse()).status

        statuses = [open_stream("127.0.0.2") for _ in range(STREAM_LIMIT_PER_CLIENT + 1)]
        recorder.write_entry("client_limit", name="stream above the limit", expected=429, actual=statuses[-1])
        recorder.write_entry("client_limit", name="another client", expected=200, actual=open_stream("127.0.0.3"))


def _fetch_answers(network: Network, node_index: int, ids: list[str]) -> list[list[object]]:
    views = network.fetch_json(node_index, "transactions/lookup", {"ids": ids})["results"]
    return [[view["status"], view["reason"], view["position"]] for view in views]
