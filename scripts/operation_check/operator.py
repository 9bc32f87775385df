"""Four nodes under a recorded load, and the operator's actions that all scenarios share."""

import json
import re
import shutil
import signal
import time
from contextlib import ExitStack
from pathlib import Path

from promise_check.network import HTTP_POOL, Network, wait_until
from urllib3.exceptions import HTTPError

NODE_COUNT = 4
READY_TIMEOUT = 180.0


class Operator:
    def __init__(self, exit_stack: ExitStack, binary: Path, directory: Path, seed: int, *devnet_options: str) -> None:
        self.network = Network(exit_stack, binary, directory, None, seed, *devnet_options, honest_node_count=NODE_COUNT)
        self.failures, self._replaced_nodes = list[str](), set[int]()
        self.network.wait_for_new_final_block()
        self._history_file = directory / "history.jsonl"
        arguments = "load --devnet devnet --rate 200 --duration 1h --conflict-share 0.005 --retry-share 0.005 --json"
        self._load_process = self.network.start_command("load.log", *arguments.split(), "--history", self._history_file)

    def expect(self, condition: object, description: str) -> None:
        print(f"{'pass' if condition else 'FAIL'} {description}", flush=True)
        if not condition:
            self.failures.append(description)

    def fetch_response(self, node_index: int, path: str) -> tuple[int, bytes]:
        """Returns the HTTP status, which is 0 without a response, and the body."""
        try:
            response = HTTP_POOL.request("GET", self.network.urls[node_index] + path, timeout=60)
        except HTTPError:
            return 0, b""
        return response.status, response.data

    def fetch_signing_state(self, node_index: int) -> dict[str, object]:
        return (self.network.fetch_json(node_index, "consensus") or {}).get("signing") or {}

    def get_data_directory(self, node_index: int) -> Path:
        return Path(self.network.nodes[node_index]["data_directory"])

    def kill_node(self, node_index: int) -> None:
        self.network.stop_node(node_index, signal.SIGKILL)

    def erase_disk(self, node_index: int) -> None:
        self._replaced_nodes.add(node_index)
        shutil.rmtree(self.get_data_directory(node_index))

    def change_setting(self, node_index: int, section: str, name: str, value: str | None) -> None:
        """Sets the TOML `value`, or with None removes the setting. `section` is empty for the top level."""
        config_file, line = Path(self.network.nodes[node_index]["config_file"]), f"{name} = {value}\n" if value else ""
        text = re.sub(rf"^{name} = .*\n", "", config_file.read_text(), flags=re.MULTILINE)
        config_file.write_text(text.replace(f"[{section}]\n", f"[{section}]\n{line}") if section else line + text)

    def expect_ready(self, description: str) -> None:
        start_time = time.monotonic()
        is_ready = wait_until(
            lambda: all(self.fetch_response(index, "/v1/ready")[0] == 200 for index in range(NODE_COUNT)), READY_TIMEOUT
        )
        duration = time.monotonic() - start_time
        self.expect(is_ready and self.network.wait_for_new_final_block(), f"ready {duration:.0f} s after {description}")

    def check_history(self) -> None:
        self._load_process.send_signal(signal.SIGINT)
        self._load_process.wait()
        report = json.loads((self.network.directory / "load.log").read_text().splitlines()[-1])
        # The interruption leaves the transfers of the last seconds pending.
        latencies = [interval["latency_p99_seconds"] for interval in report["timeline"][:-2]]
        self.expect(None not in latencies, f"the p99 of {report['submitted_count']} transfers is always finite")
        replaced_nodes = ",".join(map(str, self._replaced_nodes))
        options = ["--replaced-disks", replaced_nodes] if replaced_nodes else ["--intact-disks"]
        process = self.network.run_command("check-history", self._history_file, *options)
        self.expect(process.returncode == 0, f"check-history\n{process.stdout if process.returncode else ''}".strip())
