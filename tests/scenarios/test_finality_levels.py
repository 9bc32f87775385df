"""Nodes with different finality levels, of which one reports a block final seconds before the other."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

from founded_network import Node, found_network, is_ready

from devnet import BINARY, wait_until


def test_slower_node_refuses_no_payment_whose_funds_or_keys_are_final_elsewhere(tmp_path: Path) -> None:
    def run_client(node: Node, *arguments: str) -> int:
        """Returns the exit code of a client that has seen no other node."""
        environment = {**os.environ, "NILVARA_STATE_DIRECTORY": str(node.directory / "client")}
        command = [BINARY, *arguments, "--node", node.url, "--timeout", "300s"]
        return subprocess.call(command, cwd=tmp_path, env=environment)

    def send_transfer(node: Node, key_file: str, amount: str) -> int:
        terms = ["--to", address, "--amount", amount, "--asset", "NIL", "--idempotency-key", key_file]
        return run_client(node, "transfer", "--key", key_file, *terms)

    with ExitStack() as stack:
        fast_node, slow_node = nodes = found_network(stack, tmp_path, [1, 1], "--parameter", "delay_bound_ms=4000")
        fast_node.settings["consensus.finality_level"] = "certificate"
        for node in nodes:
            node.start()
        wait_until(lambda: all(is_ready(node.url) for node in nodes))
        address = subprocess.check_output([BINARY, "key", "generate", tmp_path / "first.key"], text=True).strip()
        assert send_transfer(fast_node, "payer.key", "100") == 0
        assert send_transfer(slow_node, "first.key", "1") == 0
        assert run_client(fast_node, "key", "rotate", "--key", "first.key", "--output", "second.key") == 0
        assert send_transfer(slow_node, "second.key", "1") == 0
        assert run_client(fast_node, "key", "rotate", "--key", "second.key", "--output", "third.key") == 0
        assert run_client(slow_node, "key", "rotate", "--key", "third.key", "--output", "fourth.key") == 0
