"""Random faults on four nodes. Nodes 0 and 1 keep every block, and nodes 2 and 3 prune. Node 3 also loses its disk."""

import random
import shutil
import signal
import time
from pathlib import Path

from promise_check.network import Network
from promise_check.record import Recorder

NODE_COUNT = 4
PRUNED_NODES = (2, 3)
REPLACED_NODE = 3
INDEX_DIRECTORY = "payment-index"


class Faults:
    def __init__(self, network: Network, recorder: Recorder, seed: int) -> None:
        self._network, self._recorder, self._random = network, recorder, random.Random(seed)
        self._backup_directory = network.directory / "backup"
        for index in PRUNED_NODES:
            network.stop_node(index)
            config_file, settings = Path(network.nodes[index]["config_file"]), "retained_heights = 30\n"
            settings += "segment_bytes = 262144\n"
            config_file.write_text(config_file.read_text().replace("[storage]\n", f"[storage]\n{settings}"))
        shutil.copytree(self._get_data_directory(REPLACED_NODE), self._backup_directory)
        network.restart_nodes(PRUNED_NODES)

    def inject_faults(self, duration: float) -> None:
        """Injects every kind of fault once in a random order, and repeats that for `duration` seconds."""
        faults = [self.kill_node, self.kill_all_nodes, self.pause_node, self.isolate_node, self.split_network]
        faults += [self.delete_index, self.damage_index, self.restore_backup, self.join_from_snapshot]
        end_time = time.monotonic() + duration
        while time.monotonic() < end_time:
            for fault in self._random.sample(faults, len(faults)):
                node_index = self._random.randrange(NODE_COUNT)
                self._recorder.write_entry("fault", name=fault.__name__, node=node_index)
                fault(node_index)
                if not self._network.wait_for_new_final_block():
                    statuses = [self._network.fetch_json(index, "status") for index in range(NODE_COUNT)]
                    reasons = [status["withheld_reason"] if status else "no answer" for status in statuses]
                    raise TimeoutError(f"finality has not resumed after {fault.__name__}: {reasons}")

    def kill_node(self, node_index: int) -> None:
        self._network.stop_node(node_index, signal.SIGKILL)
        self._hold_fault()
        self._network.restart_nodes([node_index])

    def kill_all_nodes(self, _: int) -> None:
        for node_index in range(NODE_COUNT):
            self._network.stop_node(node_index, signal.SIGKILL)
        shutil.rmtree(self._backup_directory)
        shutil.copytree(self._get_data_directory(REPLACED_NODE), self._backup_directory)
        self._network.restart_nodes(range(NODE_COUNT))

    def pause_node(self, node_index: int) -> None:
        self._network.signal_nodes([node_index], signal.SIGSTOP)
        self._hold_fault()
        self._network.signal_nodes([node_index], signal.SIGCONT)

    def isolate_node(self, node_index: int) -> None:
        self._hold_partition(str(node_index))

    def split_network(self, node_index: int) -> None:
        self._hold_partition(f"{node_index},{(node_index + 1) % NODE_COUNT}")

    def delete_index(self, node_index: int) -> None:
        self._network.stop_node(node_index, signal.SIGKILL)
        shutil.rmtree(self._get_data_directory(node_index) / INDEX_DIRECTORY)
        self._network.restart_nodes([node_index])

    def damage_index(self, node_index: int) -> None:
        self._network.stop_node(node_index, signal.SIGKILL)
        for path in (self._get_data_directory(node_index) / INDEX_DIRECTORY).rglob("*"):
            if path.is_file() and self._random.random() < 0.5 and (size := len(path.read_bytes().rstrip(b"\0"))):
                with path.open("r+b") as file:
                    file.seek(self._random.randrange(size))
                    file.write(self._random.randbytes(8))
        self._network.restart_nodes([node_index])

    def restore_backup(self, _: int) -> None:
        self._network.stop_node(REPLACED_NODE, signal.SIGKILL)
        shutil.rmtree(self._get_data_directory(REPLACED_NODE))
        shutil.copytree(self._backup_directory, self._get_data_directory(REPLACED_NODE))
        self._network.restart_nodes([REPLACED_NODE])

    def join_from_snapshot(self, _: int) -> None:
        self._network.stop_node(REPLACED_NODE, signal.SIGKILL)
        shutil.rmtree(self._get_data_directory(REPLACED_NODE))
        self._network.restart_nodes([REPLACED_NODE])

    def _get_data_directory(self, node_index: int) -> Path:
        return Path(self._network.nodes[node_index]["data_directory"])

    def _hold_partition(self, side: str) -> None:
        self._network.set_link_fault("partition", side)
        self._hold_fault()
        self._network.set_link_fault("heal")

    def _hold_fault(self) -> None:
        time.sleep(self._random.uniform(4, 14))
