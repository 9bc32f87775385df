"""Old blocks in an S3 bucket and in a directory, on real processes."""

import json
import re
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest
import urllib3
from founded_network import Node, fetch_json, found_network, is_ready
from seaweed import BUCKET, OWNER_CREDENTIALS, S3Server

from devnet import BINARY, create_address, run_command, wait_until
from nilvara import Client, PaymentStatus, SecretKey, Transfer, Wallet

SMALL_TIERS = {"storage.segment_bytes": 262_144, "storage.certificate_heights": 0, "storage.recent_bytes": 0}


def read_metric(node: Node, name: str) -> float:
    text = urllib3.request("GET", f"{node.url}/metrics", timeout=60).data.decode()
    return float(re.findall(rf"^nilvara_{name} (\S+)$", text, re.MULTILINE)[0])


def find_first_logged_height(node: Node) -> int:
    return min(int(path.stem.split("-")[1]) for path in (node.directory / "data/log").glob("*.log"))


def start_and_wait(node: Node) -> None:
    node.start()
    wait_until(lambda: is_ready(node.url))


def create_broker(stack: ExitStack, directory: Path, founder: Node, settings: dict[str, object]) -> Node:
    node = Node(stack, directory, BINARY)
    node.settings |= {"hash_rate": 0, "network.bootstrap_addresses": [founder.peer_address], **SMALL_TIERS, **settings}
    return node


def read_statement(node: Node, address: str, outcome: PaymentStatus) -> str:
    return run_command("statement", address, "--node", node.url, "--to-height", outcome.position.height)


def read_answers(node: Node, address: str, outcome: PaymentStatus) -> list[object]:
    """Returns what each kind of query says about one payment."""
    height, receipt_file = outcome.position.height, node.directory / "receipt.json"
    receipt_file.unlink(missing_ok=True)
    run_command("receipt", "get", outcome.id, "--node", node.url, "--output", receipt_file)
    genesis_file = node.directory.parent / "genesis.json"
    receipt = json.loads(run_command("receipt", "verify", receipt_file, "--genesis", genesis_file, "--json"))
    first_page = fetch_json(node.url, f"accounts/{address}/history?limit=1")
    second_page = fetch_json(node.url, f"accounts/{address}/history?limit=1&cursor={first_page['next_cursor']}")
    stream = urllib3.request("GET", f"{node.url}/v1/events?cursor={first_page['next_cursor']}", preload_content=False)
    streamed_event = next(json.loads(line[6:]) for line in stream if line.startswith(b"data: ") and b'"id"' in line)
    stream.close()
    timestamp_ms = fetch_json(node.url, f"blocks/{height}")["timestamp_ms"]
    assert second_page["events"][0]["id"] == streamed_event["id"] == outcome.id
    return [
        [line.rsplit(",", 3)[0] for line in read_statement(node, address, outcome).splitlines()],
        receipt["transfers"],
        fetch_json(node.url, f"transactions/{outcome.id}")["position"],
        fetch_json(node.url, f"heights?before_timestamp_ms={timestamp_ms}")["height"],
    ]


def test_history_outlives_the_local_copies_a_failing_archive_and_a_lost_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with ExitStack() as stack:
        server = S3Server(stack, tmp_path / "s3")
        # The variables of the environment would override the test's endpoint and credentials.
        for name in ("AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN"):
            monkeypatch.delenv(name, raising=False)
        for name, value in (OWNER_CREDENTIALS | {"AWS_ENDPOINT_URL": server.endpoint}).items():
            monkeypatch.setenv(name, value)
        [founder] = found_network(
            stack, tmp_path, [1], "--parameter=epoch_length=16", "--parameter=snapshot_interval=16"
        )
        founder.settings |= {"storage.retained_heights": 100_000, "storage.segment_bytes": 262_144}
        url = f"s3://{BUCKET}/first"
        first = create_broker(stack, tmp_path / "first", founder, {"storage.archive.url": url})
        first.settings["storage.archive_timeout"] = "3s"
        start_and_wait(founder)
        start_and_wait(first)
        wallet, address = Wallet(Client([first.url]), SecretKey.from_file(tmp_path / "payer.key")), create_address()
        outcome = [wallet.send_transfer(Transfer(address, "NIL", amount)) for amount in ("1", "2")][-1]
        height, expected = outcome.position.height, read_answers(founder, address, outcome)
        assert len(expected[0]) >= 5

        wait_until(lambda: find_first_logged_height(first) > height)
        first.process.kill()
        first.process.wait()
        start_and_wait(first)
        server.process.send_signal(signal.SIGSTOP)
        error = fetch_json(first.url, f"transactions/{outcome.id}")["error"]
        assert (error["code"], error["retryable"]) == ("archive_unavailable", True)
        assert "has not answered within 3s" in error["message"]
        assert wallet.send_transfer(Transfer(create_address(), "NIL", "1")).is_final
        wait_until(lambda: read_metric(first, "archive_failing") == 1)
        server.process.send_signal(signal.SIGCONT)
        wait_until(lambda: "position" in fetch_json(first.url, f"transactions/{outcome.id}"))
        assert read_answers(first, address, outcome) == expected

        # Afterwards only the bucket has the payment's block.
        founder.stop()
        founder.settings["storage.retained_heights"] = 16
        start_and_wait(founder)
        wait_until(lambda: fetch_json(founder.url, "status")["first_stored_height"] > height)
        archived_height = fetch_json(founder.url, "status")["final_height"] + 32
        wait_until(lambda: read_metric(first, "archived_height") > archived_height)
        founder.stop()
        wait_until(lambda: read_metric(first, "archived_height") >= find_first_logged_height(founder))
        first.stop()
        shutil.rmtree(first.directory / "data")
        founder.settings["storage.retained_heights"] = 100_000
        start_and_wait(founder)

        (tmp_path / "served.txt").write_text(f"{address}\n")
        second = create_broker(stack, tmp_path / "second", founder, {"storage.served_accounts_file": "../served.txt"})
        second.settings["storage.archive_sources"] = [{"url": url, "endpoint": server.endpoint}]
        for node in (second, first):
            start_and_wait(node)
            wait_until(lambda node=node: fetch_json(node.url, "status")["first_stored_height"] == 1)
            assert read_answers(node, address, outcome) == expected

        # A served account needs no archive.
        first.stop()
        wait_until(lambda: not list((second.directory / "data/archive").glob("*.log")))
        second.stop()
        (second.directory / "data/archive/packs").rename(tmp_path / "moved")
        start_and_wait(second)
        assert read_statement(second, address, outcome).count("incoming") == 2
        error = fetch_json(second.url, f"accounts/{wallet.address}/history?to_height=1")["error"]
        assert error["code"] == "archive_unavailable" and "lacks them" in error["message"]


def test_node_without_a_state_recovers_from_a_damaged_pack(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [founder] = found_network(
            stack, tmp_path, [1], "--parameter=epoch_length=16", "--parameter=snapshot_interval=16"
        )
        node = create_broker(stack, tmp_path / "broker", founder, {})
        start_and_wait(founder)
        start_and_wait(node)
        packs_directory = node.directory / "data/archive/packs"
        wait_until(
            lambda: find_first_logged_height(node) > 16 and list(packs_directory.glob("*/*/*/000000000001-*.index"))
        )
        node.stop()
        [path] = packs_directory.glob("*/*/*/000000000001-*.blocks")
        path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
        shutil.rmtree(node.directory / "data/state")
        node.start()
        wait_until(lambda: node.process.poll() is not None or is_ready(node.url))
        assert node.process.poll() is None
        expected_hash = fetch_json(founder.url, "blocks/1")["hash"]
        wait_until(lambda: fetch_json(node.url, "blocks/1").get("hash") == expected_hash)
