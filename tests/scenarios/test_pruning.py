"""What a node that lacks the oldest blocks must keep, on real processes."""

import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import Node, fetch_json, found_network, is_ready
from test_archive import find_first_logged_height, start_and_wait

from devnet import BINARY, create_address, wait_until
from nilvara import Client, PaymentStatus, SecretKey, Transfer, Wallet

OPTIONS = ["--parameter=epoch_length=16", "--parameter=snapshot_interval=16"]
PRUNING = {"storage.retained_heights": 8, "storage.segment_bytes": 32_768}


def send_payment(node: Node, recipient: str) -> PaymentStatus:
    wallet = Wallet(Client([node.url]), SecretKey.from_file(node.directory.parent / "payer.key"))
    return wallet.send_transfer(Transfer(recipient, "NIL", "1"), idempotency_key="a")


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


@pytest.mark.xfail(strict=True, raises=KeyError, reason="only an archive keeps the history of served accounts")
def test_history_of_a_served_account_outlives_pruning(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [node], recipient = found_network(stack, tmp_path, [1], *OPTIONS), create_address()
        (tmp_path / "served.txt").write_text(f"{recipient}\n")
        node.settings |= PRUNING | {"storage.served_accounts_file": "../served.txt"}
        start_and_wait(node)
        height = send_payment(node, recipient).position.height
        wait_until(lambda: find_first_logged_height(node) > height)
        assert len(fetch_json(node.url, f"accounts/{recipient}/history?cursor=1-0")["events"]) == 1
