"""The `maintenance` schedule: ambiguous payments in a partition, an upgrade, a restore and a node without history."""

import csv
import http.client
import shutil
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from urllib.parse import urlsplit

from nilvara import Client, RequestError

from .brokers import OPERATION_TIMEOUT, Brokers
from .network import HONEST_NODES, RECOVERY_TIMEOUT, Network, wait_until
from .record import Recorder

# The index of the node whose data directory is replaced.
REPLACED_NODE = 7
STREAM_LIMIT_PER_CLIENT = 768


def upgrade_nodes(network: Network, recorder: Recorder, binary: Path) -> None:
    statuses = [network.fetch_json(node_index, "status") for node_index in HONEST_NODES]
    height, expected = max((status["final_height"], status["final_hash"]) for status in statuses)
    network.replace_binary(binary)
    network.record_recovery(recorder)
    for node_index in HONEST_NODES:
        actual = network.fetch_json(node_index, f"blocks/{height}")["hash"]
        recorder.write_entry("upgrade", node=node_index, height=height, expected=expected, actual=actual)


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
    """Queries a node that has joined from a snapshot and retains only recent blocks."""
    network, url = brokers.network, brokers.network.urls[REPLACED_NODE]

    def record_probe(name: str, expected: object, actual: object) -> None:
        brokers.recorder.write_entry("missing_history", name=name, expected=expected, actual=actual)

    network.stop_node(REPLACED_NODE)
    shutil.rmtree(network.nodes[REPLACED_NODE]["data_directory"])
    config_file = Path(network.nodes[REPLACED_NODE]["config_file"])
    config_file.write_text(config_file.read_text().replace("[storage]\n", "[storage]\nretained_heights = 20\n"))
    network.restart_nodes([REPLACED_NODE])
    network.record_recovery(brokers.recorder)
    answers = _fetch_answers(network, REPLACED_NODE, brokers.transaction_ids[:1])
    record_probe("old outcome", [["unknown", "history_unavailable", None]], answers)
    pay_command = ["pay", network.directory / "pending.csv", "--key", brokers.key_files["pay"], "--node", url]
    actual = [network.run_command(*pay_command).returncode, _read_results(network, "pending")[0]["status"]]
    record_probe("pay with the account's payments from a peer", [0, "already_paid"], actual)
    for command in [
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

    def start_transfer(
        account: str, reference: str, node_index: int, *options: object, machine: str = "default"
    ) -> subprocess.Popen[bytes]:
        command = ["transfer", "--key", brokers.key_files[account], "--to", brokers.recipient, "--amount", "0.75"]
        command += ["--asset", "USD", "--reference", reference, "--node", network.urls[node_index]]
        return network.start_command(f"{reference}.log", *command, *options, machine=machine)

    def start_pay(name: str, node_index: int, *options: object) -> subprocess.Popen[bytes]:
        path = network.directory / f"{name}.csv"
        path.write_text(f"recipient,asset,amount,reference\n{brokers.recipient},USD,0.75,pending\n")
        command = ["pay", path, "--key", brokers.key_files["pay"], "--node", network.urls[node_index]]
        return network.start_command(f"pay-{name}.log", *command, "--raw-references", *options)

    network.set_link_fault("partition", "0-3")
    keyed_transfers = [
        start_transfer("cli", "keyed", index, "--idempotency-key", "key-1", machine=f"side-{index}") for index in (0, 4)
    ]
    # Both sides still have the same heights, so only the random id and nonce distinguish the two transactions.
    identical_transfers = [start_transfer("cli", "identical", index, machine=f"side-{index}") for index in (0, 4)]
    concurrent_transfers = [start_transfer("maker", "concurrent", 3) for _ in range(2)]
    running_transfer = start_transfer("taker", "overlapping", 2)
    wait_until(lambda: "Sending" in (network.directory / "overlapping.log").read_text(), OPERATION_TIMEOUT)
    exit_code = start_transfer("taker", "overlapping", 2, "--retry").wait(OPERATION_TIMEOUT)
    recorder.write_entry("unknown_outcome", name="retry beside a running transfer", expected=4, actual=exit_code)
    interrupted_transfer = start_transfer("double_spender", "interrupted", 1)
    start_transfer("pay", "pending", 0, "--no-wait").wait(OPERATION_TIMEOUT)
    waiting_pay = start_pay("pending", 2)
    exit_code = start_pay("partitioned", 4, "--timeout", "15s").wait(OPERATION_TIMEOUT)
    # No node can confirm the account's history, so the run sends nothing and reports no row.
    actual = [exit_code, (network.directory / "partitioned.results.csv").exists()]
    recorder.write_entry("unknown_outcome", name="pay in a partition", expected=[3, False], actual=actual)
    interrupted_transfer.terminate()
    exit_code = interrupted_transfer.wait(OPERATION_TIMEOUT)
    recorder.write_entry("unknown_outcome", name="transfer after SIGTERM", expected=3, actual=exit_code)
    network.set_link_fault("heal")
    network.record_recovery(recorder)

    client = Client(network.urls[5], network.genesis)
    wait_until(lambda: client.find_transfers(brokers.recipient, "interrupted").events, OPERATION_TIMEOUT)
    exit_code = start_transfer("double_spender", "interrupted", 5).wait(OPERATION_TIMEOUT)
    recorder.write_entry("unknown_outcome", name="repeat of an abandoned final transfer", expected=4, actual=exit_code)
    for reference, processes, payment_counts in [
        ("identical", identical_transfers, [2]),
        ("concurrent", concurrent_transfers, [2]),
        ("keyed", keyed_transfers, [1]),
        ("overlapping", [running_transfer], [1]),
        ("interrupted", [start_transfer("double_spender", "interrupted", 5, "--retry")], [1]),
    ]:
        is_one_payment = payment_counts == [1]
        fields = {"reference": reference, "payment_counts": payment_counts, "is_one_payment": is_one_payment}
        exit_codes = [process.wait(OPERATION_TIMEOUT) for process in processes]
        recorder.write_entry("transfer_commands", exit_codes=exit_codes, **fields)
    waiting_pay.wait(OPERATION_TIMEOUT)
    recorder.write_entry("pay", references=["pending"], results=_read_results(network, "pending"))


def _read_results(network: Network, name: str) -> list[dict[str, str]]:
    return list(csv.DictReader((network.directory / f"{name}.results.csv").read_text().splitlines()))


def _start_restored_node(brokers: Brokers, newer_ids: list[str]) -> None:
    """`newer_ids` became final after the backup. The node has no peers at first, for longer than any timeout."""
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
    views = network.fetch_json(node_index, "transactions/lookup", {"ids": ids, "are_computed": True})["results"]
    return [[view["status"], view["reason"], view["position"]] for view in views]
