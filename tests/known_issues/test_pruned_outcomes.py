"""A node lacks an outcome that its peers have only in their payment indexes."""

import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from founded_network import fetch_json, found_network, is_ready

from devnet import create_address, wait_until
from nilvara import Client, SecretKey, Transfer, Wallet


class UnknownOutcomeError(Exception):
    pass


@pytest.mark.xfail(raises=UnknownOutcomeError, reason="no node fetches outcomes from a peer's payment index")
def test_node_without_an_index_learns_an_outcome_that_all_peers_have_pruned(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(
            stack, tmp_path, [1] * 4, "--parameter=epoch_length=16", "--parameter=snapshot_interval=16"
        )
        for node in nodes:
            node.settings |= {"storage.retained_heights": 8, "storage.segment_bytes": 32_768}
            node.start()
        wait_until(lambda: all(is_ready(node.url) for node in nodes))
        wallet = Wallet(Client([nodes[1].url]), SecretKey.from_file(tmp_path / "payer.key"))
        outcome = wallet.send_transfer(Transfer(create_address(), "NIL", "1"), idempotency_key="a")

        def read_state(url: str) -> object:
            result = fetch_json(url, f"accounts/{wallet.address}/payments/{outcome.payment_id}").get("results", [{}])[0]
            return result.get("reason") or result.get("status")

        height = outcome.position.height
        wait_until(lambda: all(fetch_json(peer.url, "status").get("first_stored_height", 0) > height for peer in nodes))
        # A joiner is in the same state: it has a snapshot and the later blocks.
        node = nodes[0]
        node.process.kill()
        node.process.wait()
        shutil.rmtree(node.directory / "data/payment-index")
        node.start()
        wait_until(lambda: read_state(node.url) in ("final", "history_unavailable"))
        assert read_state(nodes[1].url) == "final"
        with suppress(AssertionError):
            wait_until(lambda: read_state(node.url) == "final", timeout=5)
        if (state := read_state(node.url)) != "final":
            raise UnknownOutcomeError(f"the look-up answers {state}, expected final")
