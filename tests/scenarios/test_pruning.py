"""What a node that lacks the oldest blocks must keep, on real processes."""

import math
import os
import shutil
import struct
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import Node, fetch_json, found_network, is_ready
from test_archive import find_first_logged_height, start_and_wait

from devnet import BINARY, create_address, run_command, wait_until
from nilvara import Client, PaymentStatus, SecretKey, Transfer, Wallet

OPTIONS = ["--parameter=epoch_length=16", "--parameter=snapshot_interval=16"]
PRUNING = {"storage.retained_heights": 8, "storage.segment_bytes": 32_768}


def send_payment(node: Node, recipient: str) -> PaymentStatus:
    wallet = Wallet(Client([node.url]), SecretKey.from_file(node.directory.parent / "payer.key"))
    return wallet.send_transfer(Transfer(recipient, "NIL", "1"), idempotency_key="a")


def create_follower(stack: ExitStack, directory: Path, founder: Node) -> Node:
    node = Node(stack, directory / "follower", BINARY)
    node.settings |= {"hash_rate": 0, "network.bootstrap_addresses": [founder.peer_address]}
    return node


def remove_risks(value: object) -> object:
    """Each node computes its own."""
    return [event | {"risk": None} for event in value] if isinstance(value, list) else value


def test_node_without_a_snapshot_keeps_its_log_while_no_peer_answers(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    with ExitStack() as stack:
        [founder] = found_network(stack, tmp_path, [1], *OPTIONS)
        founder.settings |= PRUNING
        start_and_wait(founder)
        wait_until(lambda: fetch_json(founder.url, "status")["first_stored_height"] > 1)
        node = Node(stack, tmp_path / "joiner", BINARY)
        node.settings |= {"hash_rate": 0, "network.bootstrap_addresses": [founder.peer_address]}
        start_and_wait(node)
        height = send_payment(node, create_address()).position.height
        wait_until(lambda: fetch_json(founder.url, "status")["first_stored_height"] > height)
        node.stop()
        founder.stop()
        shutil.rmtree(node.directory / "data/snapshots")
        node.start()
        wait_until(lambda: "no peer has delivered a snapshot" in "".join(capfd.readouterr()))
        founder.start()
        wait_until(lambda: is_ready(node.url))
        assert not (node.directory / "data/log/damaged").exists()
        assert fetch_json(node.url, f"blocks/{height}")["height"] == height


def test_node_that_starts_to_prune_first_copies_the_payments_into_its_index(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [node], recipient = found_network(stack, tmp_path, [1], *OPTIONS), create_address()
        node.settings["storage.segment_bytes"] = 32_768
        start_and_wait(node)
        outcome = send_payment(node, recipient)
        wait_until(lambda: fetch_json(node.url, "status")["final_height"] > outcome.position.height + 64)
        node.stop()
        # With this setting the node also prunes before it starts any thread.
        node.settings |= PRUNING | {"storage.min_free_bytes": 1}
        start_and_wait(node)
        wait_until(lambda: find_first_logged_height(node) > outcome.position.height)
        assert send_payment(node, recipient).transaction_id == outcome.transaction_id


def test_pruning_node_keeps_snapshots_that_one_start_cannot_read(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    with ExitStack() as stack:
        [node] = found_network(stack, tmp_path, [1], *OPTIONS)
        node.settings |= PRUNING
        start_and_wait(node)
        wait_until(lambda: fetch_json(node.url, "status")["first_stored_height"] > 1)
        node.stop()
        contents = {path: path.read_bytes() for path in node.directory.glob("data/snapshots/*.snapshot")}
        for path in contents:
            path.write_bytes(b"")
        node.start()
        wait_until(lambda: "requesting one from the peers" in "".join(capfd.readouterr()))
        node.stop()
        for path, content in contents.items():
            assert path.exists()
            path.write_bytes(content)
        start_and_wait(node)


def test_statements_of_served_accounts_outlive_pruning(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [founder], recipient = found_network(stack, tmp_path, [1], *OPTIONS), create_address()
        (tmp_path / "served.txt").write_text(f"{recipient}\n{founder.address}\n")
        node = create_follower(stack, tmp_path, founder)
        node.settings |= PRUNING | {"storage.served_accounts_file": "../served.txt", "storage.replay_history": True}
        start_and_wait(founder)
        start_and_wait(node)
        outcome = send_payment(founder, recipient)
        height = outcome.position.height
        wait_until(lambda: find_first_logged_height(node) > height + 2)
        node.stop()
        start_and_wait(node)
        timestamp_ms = fetch_json(founder.url, f"blocks/{height}")["timestamp_ms"]
        cursor = fetch_json(founder.url, f"accounts/{recipient}/history")["events"][0]["cursor"]
        for path, field in [
            (f"accounts/{recipient}/history?cursor=1-0", "events"),
            (f"accounts/{recipient}/recent?before={cursor}", "events"),
            (f"accounts/{recipient}/balances?height={height - 1}", "balances"),
            (f"accounts/{recipient}/balances?height={height}", "balances"),
            (f"accounts/{founder.address}/balances?height={height}", "balances"),
            (f"transactions/{outcome.transaction_id}", "position"),
            (f"heights?before_timestamp_ms={timestamp_ms}", "height"),
        ]:
            found, expected = (remove_risks(fetch_json(peer.url, path)[field]) for peer in (node, founder))
            assert found == expected, path
        payer = SecretKey.from_file(tmp_path / "payer.key").address
        assert fetch_json(node.url, f"accounts/{payer}/history?cursor=1-0")["error"]["code"] == "history_unavailable"
        for options in (["--output", tmp_path / "statement.csv"], ["--output", tmp_path / "statement.xml"]):
            run_command("statement", recipient, "--node", node.url, "--to-height", str(height), *options)


def test_pruning_for_space_first_copies_the_payments_into_the_index(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [node], recipient = found_network(stack, tmp_path, [1], *OPTIONS), create_address()
        node.settings["storage.segment_bytes"] = 32_768
        start_and_wait(node)
        outcome = send_payment(node, recipient)
        wait_until(lambda: fetch_json(node.url, "status")["final_height"] > outcome.position.height + 32)
        node.stop()
        node.settings["storage.min_free_bytes"] = 10 * shutil.disk_usage(tmp_path).total
        start_and_wait(node)
        wait_until(lambda: find_first_logged_height(node) > outcome.position.height)
        node.process.kill()
        node.process.wait()
        start_and_wait(node)
        assert send_payment(node, recipient).transaction_id == outcome.transaction_id


def test_replaced_node_is_not_ready_without_the_blocks_that_it_had(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [founder] = found_network(stack, tmp_path, [1], *OPTIONS)
        founder.settings |= PRUNING
        node = create_follower(stack, tmp_path, founder)
        node.settings["storage.replay_history"] = True
        start_and_wait(founder)
        start_and_wait(node)
        wait_until(lambda: fetch_json(founder.url, "status")["first_stored_height"] > 20)
        node.stop()
        shutil.rmtree(node.directory / "data")
        del node.settings["storage.replay_history"]
        node.start()
        wait_until(lambda: is_ready(node.url) or "has lost blocks" in str(fetch_json(node.url, "ready")))
        assert not is_ready(node.url)
        wait_until(lambda: "final_height" in fetch_json(node.url, "ready?ignore_history=true"))
        [path] = node.directory.glob("key-state/*/held-heights-1")
        path.unlink()
        wait_until(lambda: is_ready(node.url))


@pytest.mark.parametrize("failure_count", [1, 7])
def test_sole_signer_resumes_after_failed_reads_of_its_last_segment(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str], failure_count: int
) -> None:
    with ExitStack() as stack:
        [node], library = found_network(stack, tmp_path, [1], *OPTIONS), tmp_path / "failed_reads.so"
        source = Path(__file__).with_name("failed_reads.c")
        subprocess.run(
            ["cc", "-shared", "-fPIC", f"-DFAILURE_COUNT={failure_count}", "-o", library, source], check=True
        )
        start_and_wait(node)
        node.stop()
        monkeypatch.setenv("LD_PRELOAD", str(library))
        node.start()
        wait_until(lambda: fetch_json(node.url, "status"))
        output = capfd.readouterr().err
        assert output.count("injected EIO") == failure_count
        assert "rolled back" not in output
        wait_until(lambda: is_ready(node.url))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger has only a hash of an account's outcomes")
def test_account_can_pay_although_no_node_has_its_history(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [node] = found_network(stack, tmp_path, [1], *OPTIONS)
        node.settings |= PRUNING
        start_and_wait(node)
        height = send_payment(node, create_address()).position.height
        wait_until(lambda: find_first_logged_height(node) > height)
        node.stop()
        shutil.rmtree(node.directory / "data/payment-index")
        start_and_wait(node)
        path = f"accounts/{SecretKey.from_file(tmp_path / 'payer.key').address}/payments/{'0' * 32}"
        wait_until(lambda: "syncing" not in str(fetch_json(node.url, path)["results"]))
        assert fetch_json(node.url, path)["results"][0]["status"] == "not_found"


def test_new_disk_uses_its_packs_up_to_the_blocks_that_no_peer_has(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [founder] = found_network(stack, tmp_path, [1], "--parameter=snapshot_interval=16")
        founder.settings |= PRUNING
        node = create_follower(stack, tmp_path, founder)
        node.settings |= {"storage.segment_bytes": 32_768, "storage.certificate_heights": 0}
        node.settings |= {"storage.archive": {"directory": "packs"}, "storage.replay_history": True}
        start_and_wait(founder)
        start_and_wait(node)
        wait_until(lambda: any(node.directory.glob("packs/**/*.index")))
        node.stop()
        last_height = max(int(path.name.split("-")[1]) for path in node.directory.glob("packs/**/*.blocks"))
        shutil.rmtree(node.directory / "data")
        wait_until(lambda: fetch_json(founder.url, "status")["first_stored_height"] > last_height + 2)
        del node.settings["storage.replay_history"]
        node.start()
        wait_until(lambda: fetch_json(node.url, f"blocks/{last_height}").get("height") == last_height)


def test_node_without_a_snapshot_fetches_its_truncated_epoch_proofs_and_last_block(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [founder] = found_network(stack, tmp_path, [1], *OPTIONS)
        node = create_follower(stack, tmp_path, founder)
        node.settings |= PRUNING
        start_and_wait(founder)
        start_and_wait(node)
        for truncates_log in [False, True]:
            wait_until(lambda: fetch_json(node.url, "status")["first_stored_height"] > 1)
            height = fetch_json(node.url, "status")["final_height"]
            node.stop()
            paths = [*node.directory.glob("data/snapshots/*"), *node.directory.glob("data/epochs/*.proof")]
            for path in paths:
                os.truncate(path, 0)
            # Only the first group of each segment stays.
            for path in sorted(node.directory.glob("data/log/*.log")) if truncates_log else []:
                os.truncate(path, find_first_commit_end(path.read_bytes()))
            wait_until(lambda height=height: fetch_json(founder.url, "status")["final_height"] > height + 40)
            start_and_wait(node)


def find_first_commit_end(segment: bytes) -> int:
    offset, kind = 8192, None
    while kind != 5:
        kind, length = struct.unpack_from("<BQ", segment, offset)
        offset += 13 + length + 4 * math.ceil(length / 1024)
    return offset


def test_pruning_node_rebuilds_the_index_of_a_served_account_without_a_peer(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [node], recipient = found_network(stack, tmp_path, [1], *OPTIONS), create_address()
        (tmp_path / "served.txt").write_text(f"{SecretKey.from_file(tmp_path / 'payer.key').address}\n")
        node.settings |= PRUNING | {"storage.served_accounts_file": "../served.txt"}
        start_and_wait(node)
        outcome = send_payment(node, recipient)
        wait_until(lambda: find_first_logged_height(node) > outcome.position.height)
        node.stop()
        shutil.rmtree(node.directory / "data/payment-index")
        start_and_wait(node)
        assert send_payment(node, recipient).transaction_id == outcome.transaction_id
