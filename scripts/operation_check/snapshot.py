"""Nodes that lose their state must fetch or replay it, and keep their log and their disk's trust."""

import random
import shutil
import time

from promise_check.network import wait_until

from .operator import NODE_COUNT, Operator

# With this many opening balances, an empty node fetches a snapshot instead of loading the genesis.
DEVNET_OPTIONS = ("--account-count", "300000")


class SnapshotScenario:
    def __init__(self, operator: Operator, seed: int) -> None:
        self._operator, self._network, self._random = operator, operator.network, random.Random(seed)

    def run(self) -> None:
        operator, network = self._operator, self._network
        wait_until(lambda: min(network.get_heights("final_height")) > 60, 120)
        self._delete_states(1)
        self._expect_recovery("a deleted state", 1)

        operator.kill_node(2)
        for path in operator.get_data_directory(2).glob("snapshots/**/*"):
            if path.is_file() and (size := path.stat().st_size):
                with path.open("r+b") as file:
                    file.seek(self._random.randrange(size))
                    file.write(self._random.randbytes(8))
        network.restart_nodes([2])
        self._expect_recovery("damage in every snapshot file", 2)

        network.set_link_fault("bandwidth", "25Mbit", 1)
        self._delete_states(1)
        self._interrupt_starts(1)
        self._expect_recovery("kills during a fetch", 1)

        self._delete_states(1)
        for source_index in (0, 2, 3):
            time.sleep(self._random.uniform(1, 3))
            operator.kill_node(source_index)
            network.restart_nodes([source_index])
        self._expect_recovery("kills of the sources", 1)

        network.set_link_fault("bandwidth", "25Mbit", 1)
        operator.kill_node(1)
        operator.erase_disk(1)
        network.restart_nodes([1])
        self._interrupt_starts(1)
        self._expect_recovery("kills during the fetch of an empty node")

        network.set_link_fault("partition", 3)
        self._delete_states(3)
        operator.expect(wait_until(lambda: network.fetch_json(3, "status"), 180), "a node without peers replays")
        self._expect_recovery("a deleted state without peers", 3)

        for node_indexes in ((0, 2, 3), range(NODE_COUNT)):
            self._delete_states(*node_indexes)
            self._expect_recovery(f"deleting {len(node_indexes)} states at once", *node_indexes)

    def _delete_states(self, *node_indexes: int) -> None:
        for node_index in node_indexes:
            self._operator.kill_node(node_index)
            for name in ("state", "snapshots"):
                shutil.rmtree(self._operator.get_data_directory(node_index) / name)
        self._network.restart_nodes(node_indexes)

    def _interrupt_starts(self, node_index: int) -> None:
        for _ in range(5):
            time.sleep(self._random.uniform(0.5, 4))
            self._operator.kill_node(node_index)
            self._network.restart_nodes([node_index])

    def _expect_recovery(self, description: str, *trusted_nodes: int) -> None:
        """Reads the trust as soon as the engine runs, because a node that has caught up regains it."""
        for node_index in trusted_nodes:
            wait_until(lambda index=node_index: self._operator.fetch_signing_state(index).get("signer_count"), 180)
            is_trusted = self._operator.fetch_signing_state(node_index).get("is_disk_trusted")
            self._operator.expect(is_trusted, f"node {node_index} is trusted after {description}")
        self._network.set_link_fault("heal")
        self._operator.expect_ready(description)
