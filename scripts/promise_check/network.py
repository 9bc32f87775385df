"""A devnet, its command-line tool, and the schedule of faults."""

import fcntl
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import urllib3

from nilvara import Genesis

from .record import Json, Recorder

HONEST_NODE_COUNT = 8
HONEST_NODES = range(HONEST_NODE_COUNT)
RECOVERY_TIMEOUT = 60.0
FAULT_DURATION = 30.0
HTTP_POOL = urllib3.PoolManager(maxsize=16, retries=False, timeout=10)


def wait_until(condition: Callable[[], object], timeout: float) -> bool:
    """Returns whether `condition` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


class Network:
    """Starts a devnet in `directory`. `exit_stack` ends every process that this object starts."""

    def __init__(
        self,
        exit_stack: ExitStack,
        binary: Path,
        directory: Path,
        attack: str | None,
        seed: int,
        *devnet_options: str,
        honest_node_count: int = HONEST_NODE_COUNT,
        has_short_epochs: bool = True,
    ) -> None:
        self._exit_stack, self._binary = exit_stack, binary
        self.directory, self.devnet_directory = directory, directory / "devnet"
        self.genesis_file = self.devnet_directory / "genesis.json"
        options: list[object] = ["--data-directory", self.devnet_directory, "--seed", seed, *devnet_options]
        if has_short_epochs:
            options += ["--parameter", "epoch_length=20", "--parameter", "snapshot_interval=10"]
        if attack:
            options += ["--attacker-share", 0.25, "--attack", attack]
        self._devnet_command = ["devnet", "--nodes", honest_node_count + bool(attack), *options]
        self._start_devnet()

    def _start_devnet(self) -> None:
        previous_nodes = self._read_nodes()
        self._devnet_process = self.start_command("devnet.log", *self._devnet_command)
        wait_until(lambda: self._read_nodes() not in ([], previous_nodes), 60)
        self.nodes = self._read_nodes()
        self.urls: list[str] = [node["api_url"] for node in self.nodes if node["honest"]]
        self.genesis = Genesis.from_file(self.genesis_file)

    def _read_nodes(self) -> list[Json]:
        with suppress(FileNotFoundError):
            return json.loads((self.devnet_directory / "devnet.json").read_text())["nodes"]
        return []

    def replace_binary(self, binary: Path) -> None:
        """Kills all nodes and resumes the devnet with `binary`. Its proxy accepts only its own wire version."""
        self.signal_nodes(range(len(self.nodes)), signal.SIGKILL)
        self._devnet_process.terminate()
        self._devnet_process.wait()
        self._binary = binary
        self._start_devnet()

    def _build_environment(self, machine: str = "default") -> dict[str, str]:
        """Commands of one `machine` share the journal of unresolved payments."""
        return os.environ | {"NILVARA_STATE_DIRECTORY": str(self.directory / f"state-{machine}")}

    def start_command(self, log_name: str, *arguments: object, machine: str = "default") -> subprocess.Popen[bytes]:
        command, environment = [self._binary, *map(str, arguments)], self._build_environment(machine)
        with (self.directory / log_name).open("ab") as log_file:
            process = subprocess.Popen(command, env=environment, stdout=log_file, stderr=log_file)
        self._exit_stack.enter_context(process)
        self._exit_stack.callback(process.send_signal, signal.SIGCONT)
        self._exit_stack.callback(process.terminate)
        return process

    def run_command(self, *arguments: object, timeout: float = 600) -> subprocess.CompletedProcess[str]:
        """Sends SIGKILL and raises `subprocess.TimeoutExpired` after `timeout` seconds."""
        command, environment = [self._binary, *map(str, arguments)], self._build_environment()
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout)

    def fetch_json(self, node_index: int, route: str, body: Json | None = None) -> Any:
        """Returns None unless the node answers with HTTP 200."""
        url, headers = f"{self.urls[node_index]}/v1/{route}", {"nilvara-network-id": self.genesis.network_id.hex()}
        try:
            response = HTTP_POOL.request("POST" if body else "GET", url, json=body, headers=headers)
        except urllib3.exceptions.HTTPError:
            return None
        return response.json() if response.status == 200 else None

    def get_heights(self, field: str) -> list[int]:
        return [(self.fetch_json(index, "status") or {field: 0})[field] for index in range(len(self.urls))]

    def wait_for_new_final_block(self) -> bool:
        """Returns whether every honest node finalizes above the current highest tip within `RECOVERY_TIMEOUT`."""
        wait_until(lambda: all(self.get_heights("tip_height")), RECOVERY_TIMEOUT)
        tip_height = max(self.get_heights("tip_height"))
        return wait_until(lambda: min(self.get_heights("final_height")) > tip_height, RECOVERY_TIMEOUT)

    def record_recovery(self, recorder: Recorder) -> None:
        start_time = time.monotonic()
        is_recovered = self.wait_for_new_final_block()
        recorder.write_entry("recovery", is_recovered=is_recovered, duration=time.monotonic() - start_time)
        time.sleep(5)

    def set_link_fault(self, *arguments: object) -> None:
        self.run_command("fault", "--devnet", self.devnet_directory, *arguments).check_returncode()

    def signal_nodes(self, node_indexes: Iterable[int], signal_number: int) -> None:
        for index in node_indexes:
            os.kill(self.nodes[index]["pid"], signal_number)

    def stop_node(self, node_index: int, signal_number: int = signal.SIGTERM) -> None:
        """Sends `signal_number`, and waits until the node has released the lock of its data directory."""
        self.signal_nodes([node_index], signal_number)
        with Path(self.nodes[node_index]["data_directory"], "lock").open() as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)

    def restart_nodes(self, node_indexes: Iterable[int]) -> None:
        for node in (self.nodes[index] for index in node_indexes):
            node["pid"] = self.start_command(node["log_file"], *node["command"][1:]).pid


def inject_faults(network: Network, recorder: Recorder) -> None:
    attackers = range(HONEST_NODE_COUNT, len(network.nodes))

    def hold_fault(name: str, duration: float, stalled_nodes: Iterable[int] = ()) -> None:
        print(f"fault: {name}", flush=True)
        start_time = time.monotonic()
        time.sleep(duration)
        recorder.write_entry("fault", name=name, start_time=start_time, stalled_nodes=list(stalled_nodes))

    def hold_link_fault(fault: str, stalled_nodes: Iterable[int]) -> None:
        network.set_link_fault(*fault.split())
        hold_fault(fault, FAULT_DURATION, stalled_nodes)
        network.set_link_fault("heal")

    def kill_nodes(name: str, node_indexes: range) -> None:
        network.signal_nodes(node_indexes, signal.SIGKILL)
        hold_fault(name, 10)
        recorder.write_entry("restart", nodes=list(node_indexes))

    network.record_recovery(recorder)

    kill_nodes("kill two nodes", range(2))
    network.restart_nodes(range(2))
    network.record_recovery(recorder)

    network.signal_nodes([2, 5], signal.SIGSTOP)
    hold_fault("pause two nodes", FAULT_DURATION)
    network.signal_nodes([2, 5], signal.SIGCONT)
    network.record_recovery(recorder)

    hold_link_fault("partition 0-3", HONEST_NODES)
    network.record_recovery(recorder)

    # An attacker reaches both sides and serves final blocks, so the minority is cut off only while it is paused.
    network.signal_nodes(attackers, signal.SIGSTOP)
    hold_link_fault("partition 6-7", [6, 7])
    network.signal_nodes(attackers, signal.SIGCONT)
    network.record_recovery(recorder)
    if attackers:
        hold_link_fault("partition 6-7", [])
        network.record_recovery(recorder)

    hold_link_fault("delay 5s", HONEST_NODES)
    network.record_recovery(recorder)

    # Each node restarts without peers, so its answers can come only from its own disk.
    kill_nodes("kill all nodes", range(len(network.nodes)))
    network.set_link_fault("partition", *HONEST_NODES)
    network.restart_nodes(HONEST_NODES)
    hold_fault("restart without peers", 15)
    network.restart_nodes(attackers)
    network.set_link_fault("heal")
    network.record_recovery(recorder)
