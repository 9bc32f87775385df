"""A node that has joined by a snapshot serves receipts with the `signer_risk` of its peers."""

import json
import subprocess
from contextlib import ExitStack
from pathlib import Path

from founded_network import Node, fetch_json, found_network, is_ready, spend_balance

from devnet import BINARY, wait_until
from nilvara import Genesis, verify_receipt


def test_receipt_of_a_joiner_needs_no_chain_state_after_weight_has_moved(tmp_path: Path) -> None:
    parameters = ("epoch_length=32", "window_epochs=3", "snapshot_interval=16", "initial_vote_work=32")
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [2, 1, 1, 1], *(f"--parameter={value}" for value in parameters))
        # A fifth of the weight moves, and no work is lost.
        rates = [node.settings["hash_rate"] for node in nodes]
        for node, hash_rate in zip(nodes, reversed(rates), strict=True):
            node.settings["hash_rate"] = hash_rate
            node.start()
        wait_until(lambda: fetch_json(nodes[0].url, "status").get("final_height", 0) > 96, 180)
        joiner = Node(stack, tmp_path / "joiner", BINARY)
        joiner.settings |= {"hash_rate": 0, "network.bootstrap_addresses": [nodes[0].peer_address]}
        joiner.start()
        wait_until(lambda: is_ready(joiner.url))
        transaction_id, receipt_file = spend_balance(joiner, joiner.address, 60), tmp_path / "receipt.json"
        assert transaction_id
        subprocess.check_call(
            [BINARY, "receipt", "get", transaction_id, "--node", joiner.url, "--output", receipt_file]
        )
        assert "state_proofs" not in json.loads(receipt_file.read_text())
        genesis = Genesis(json.loads((tmp_path / "genesis.json").read_text()))
        signer_risk = fetch_json(nodes[0].url, f"transactions/{transaction_id}?wait=30s")["signer_risk"]
        assert 0 < verify_receipt(receipt_file.read_text(), genesis).signer_risk == signer_risk <= 1e-9
