"""Operators replace their nodes' keys as the manual says, while those nodes are killed or cut off."""

import random
import time

from promise_check.network import wait_until

from .operator import NODE_COUNT, Operator

# A key that only mines needs over half of the signer window to reach this share.
MIN_WEIGHT_SHARE = 0.15
HANDOVER_TIMEOUT = 90


class HandoverScenario:
    def __init__(self, operator: Operator, seed: int) -> None:
        self._operator, self._network, self._random = operator, operator.network, random.Random(seed)
        self._key_files = [[f"{self._network.devnet_directory}/nodes/{index}/node.key"] for index in range(NODE_COUNT)]

    def run(self) -> None:
        operator, network = self._operator, self._network
        self._begin_handovers(0, 1)
        self._finish_handovers("two keys at once", 0, 1)

        # A node without a hash rate leads hardly any block, so its heartbeats must carry the signed handover.
        operator.change_setting(2, "", "hash_rate", "0")
        self._begin_handovers(2)
        self._finish_handovers("no hash rate", 2)
        operator.change_setting(2, "", "hash_rate", "131072")

        self._begin_handovers(2, 3)
        for _ in range(8):
            time.sleep(self._random.uniform(0, 6))
            operator.kill_node(node_index := self._random.choice([2, 3]))
            network.restart_nodes([node_index])
        self._finish_handovers("repeated kills", 2, 3)

        network.set_link_fault("partition", 1)
        self._begin_handovers(1)
        time.sleep(20)
        network.set_link_fault("heal")
        self._finish_handovers("a partition over several epochs", 1)

        for delay in (3, 6, 20):
            self._begin_handovers(0)
            time.sleep(delay)
            self._key_files[0].append(self._key_files[0][-2])
            self._restart_with_keys([0], has_previous_key=True)
            self._finish_handovers(f"going back after {delay} s", 0)

        self._begin_handovers(3)
        time.sleep(5)
        operator.kill_node(3)
        operator.erase_disk(3)
        network.restart_nodes([3])
        self._finish_handovers("a lost disk", 3)

        self._begin_handovers(*range(NODE_COUNT))
        self._finish_handovers("all keys at once", *range(NODE_COUNT))

    def _begin_handovers(self, *node_indexes: int) -> None:
        for key_files in (self._key_files[index] for index in node_indexes):
            key_files.append(key_files[0].replace("node.key", f"node-{len(key_files)}.key"))
            self._network.run_command("key", "generate", key_files[-1]).check_returncode()
        self._restart_with_keys(list(node_indexes), has_previous_key=True)

    def _restart_with_keys(self, node_indexes: list[int], has_previous_key: bool) -> None:
        for index in node_indexes:
            previous_key_file, key_file = self._key_files[index][-2:]
            self._operator.kill_node(index)
            self._operator.change_setting(index, "", "key_file", f'"{key_file}"')
            self._operator.change_setting(index, "", "previous_key_file", f'"{previous_key_file}"' * has_previous_key)
        self._network.restart_nodes(node_indexes)

    def _finish_handovers(self, description: str, *node_indexes: int) -> None:
        operator = self._operator

        def is_complete(index: int) -> bool:
            is_ready = operator.fetch_response(index, "/v1/ready")[0] == 200
            return is_ready and operator.fetch_signing_state(index).get("is_handover_pending") is False

        is_finished = wait_until(lambda: all(map(is_complete, node_indexes)), HANDOVER_TIMEOUT)
        operator.expect(is_finished, f"the handover ends with {description}")
        self._restart_with_keys(list(node_indexes), has_previous_key=False)
        operator.expect_ready(f"the removal of previous_key_file, with {description}")
        # A revoked handover could still take effect at the next boundary.
        epoch = operator.fetch_signing_state(0)["epoch"]
        wait_until(lambda: operator.fetch_signing_state(0).get("epoch", 0) > epoch + 1, HANDOVER_TIMEOUT)
        states = [operator.fetch_signing_state(index) for index in range(NODE_COUNT)]
        shares = [round(state["own_weight_share"], 3) for state in states]
        operator.expect(min(shares) > MIN_WEIGHT_SHARE and sum(shares) > 0.99, f"the keys have the weights {shares}")
