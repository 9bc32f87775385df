"""The payment index of real processes."""

import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

from founded_network import fetch_json, found_network, is_ready
from test_archive import SMALL_TIERS, create_broker, find_first_logged_height, start_and_wait

from devnet import create_address, wait_until
from nilvara import Client, SecretKey, Transfer, Wallet


def test_outcome_survives_pruning_and_a_kill_and_comes_from_any_peer_that_has_it(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(
            stack, tmp_path, [1] * 4, "--parameter=epoch_length=16", "--parameter=snapshot_interval=16"
        )
        for node in nodes:
            node.settings |= {"storage.retained_heights": 8, "storage.segment_bytes": 32_768}
            node.start()
        wait_until(lambda: all(is_ready(node.url) for node in nodes))
        key, transfer = SecretKey.from_file(tmp_path / "payer.key"), Transfer(create_address(), "NIL", "1")
        node, wallet = nodes[0], Wallet(Client([nodes[1].url]), key)
        outcome = wallet.send_transfer(transfer, idempotency_key="a")

        def read_states(address: str = wallet.address) -> list[object]:
            paths = [f"accounts/{address}/payments/{payment_id}" for payment_id in (outcome.payment_id, "0" * 32)]
            results = [fetch_json(node.url, path).get("results", [{}])[0] for path in paths]
            return [result.get("reason") or result.get("status") for result in results]

        # Every node must prune the block, or the first would fetch it again.
        height = outcome.position.height
        wait_until(lambda: all(fetch_json(peer.url, "status").get("first_stored_height", 0) > height for peer in nodes))
        node.process.kill()
        node.process.wait()
        node.start()
        wait_until(lambda: read_states() == ["final", "not_found"])

        # A joiner is in the same state: it has a snapshot and the later blocks.
        node.process.kill()
        node.process.wait()
        shutil.rmtree(node.directory / "data/payment-index")
        node.start()
        wait_until(lambda: read_states() == ["final", "not_found"])
        repeated = Wallet(Client([node.url]), key).send_transfer(transfer, idempotency_key="a")
        assert (repeated.transaction_id, repeated.position[:2]) == (outcome.transaction_id, outcome.position[:2])

        # A peer serves from its open files until it finds the directory missing, and creates another.
        index_directories = [peer.directory / "data/payment-index" for peer in nodes]
        for index, directory in enumerate(index_directories):
            directory.rename(tmp_path / f"removed-index-{index}")
        wait_until(lambda: all(directory.exists() for directory in index_directories))
        wait_until(lambda: read_states() == ["history_unavailable"] * 2)
        wait_until(lambda: read_states(create_address()) == ["not_found"] * 2)


def test_broker_that_has_dropped_an_account_gets_it_from_the_archive_of_a_peer(tmp_path: Path) -> None:
    with ExitStack() as stack:
        options = ["--parameter=epoch_length=16", "--parameter=snapshot_interval=16"]
        [founder] = found_network(stack, tmp_path, [1], *options)
        founder.settings |= SMALL_TIERS
        (tmp_path / "served.txt").write_text(f"{create_address()}\n")
        settings = {"storage.served_accounts_file": "../served.txt", "storage.retained_heights": 8}
        broker = create_broker(stack, tmp_path / "broker", founder, settings)
        del broker.settings["storage.recent_bytes"]
        start_and_wait(founder)
        start_and_wait(broker)
        key, reference = SecretKey.from_file(tmp_path / "payer.key"), "INV-8e2c4a71"
        transfer = Transfer(create_address(), "NIL", "1", reference)
        outcome = Wallet(Client([founder.url]), key).send_transfer(transfer, idempotency_key="a")

        def has_copy() -> bool:
            with suppress(FileNotFoundError):
                paths = (broker.directory / "data/payment-index").glob("*.table")
                return any(reference.encode() in path.read_bytes() for path in paths)
            return True

        wait_until(has_copy)
        wait_until(lambda: not has_copy() and find_first_logged_height(founder) > outcome.position.height)
        repeated = Wallet(Client([broker.url]), key).send_transfer(transfer, idempotency_key="a")
        assert (repeated.transaction_id, repeated.position) == (outcome.transaction_id, outcome.position)
