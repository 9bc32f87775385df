"""Founds a network with the operator's commands, and runs its nodes on loopback."""

import json
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import urllib3

from devnet import BINARY, wait_until


def fetch_json(url: str, path: str) -> Any:
    """Returns the body of `/v1/{path}`, which is empty if the node does not answer."""
    with suppress(urllib3.exceptions.HTTPError):
        return urllib3.request("GET", f"{url}/v1/{path}", retries=False, timeout=60).json()
    return {}


def is_ready(url: str) -> bool:
    with suppress(urllib3.exceptions.HTTPError):
        return urllib3.request("GET", f"{url}/v1/ready", retries=False, timeout=60).status == 200
    return False


def reserve_host(stack: ExitStack) -> str:
    """Returns a loopback address that no other test uses until `stack` closes, so that fixed ports are free on it."""
    port = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
    return f"127.{port >> 8}.{port & 255}.1"


def format_value(value: object) -> str:
    """Returns the TOML form of a setting."""
    if isinstance(value, dict):
        return "{" + ", ".join(f"{name} = {format_value(field)}" for name, field in value.items()) + "}"
    return f"[{', '.join(map(format_value, value))}]" if isinstance(value, list) else json.dumps(value)


class Node:
    def __init__(self, stack: ExitStack, directory: Path, binary: str) -> None:
        directory.mkdir(exist_ok=True)
        self.stack, self.directory, self.binary = stack, directory, binary
        command = [binary, "key", "generate", directory / "node.key", "--data-directory", directory / "data"]
        self.address = subprocess.check_output(command, text=True).strip()
        host = reserve_host(stack)
        self.url, self.peer_address = f"http://{host}:7420", f"{host}:7421"
        self.config_file = directory / "node.toml"
        self.settings: dict[str, object] = {
            "genesis_file": str(directory.parent / "genesis.json"),
            "key_file": "node.key",
            "data_directory": "data",
            "api.listen_address": f"{host}:7420",
            "network.listen_address": self.peer_address,
            "network.advertised_address": self.peer_address,
        }

    def start(self) -> None:
        self.config_file.write_text(
            "".join(f"{name} = {format_value(value)}\n" for name, value in self.settings.items())
        )
        self.process = self.stack.enter_context(subprocess.Popen([self.binary, "node", "--config", self.config_file]))
        self.stack.callback(self.process.kill)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()


def found_network(
    stack: ExitStack, directory: Path, weights: list[int], *options: str, binary: str = BINARY
) -> list[Node]:
    """Returns stopped founders that mine in proportion to `weights`. `directory / "payer.key"` has 1,000 NIL."""
    nodes = [Node(stack, directory / f"node-{index}", binary) for index in range(len(weights))]
    payer = subprocess.check_output([binary, "key", "generate", directory / "payer.key"], text=True).strip()
    (directory / "balances.csv").write_text(f"address,asset,amount\n{payer},NIL,1000\n")
    founders = ",".join(f"{node.address}:{weight}" for node, weight in zip(nodes, weights, strict=True))
    command = [binary, "genesis", "--name", "test", "--founder", founders, "--balances", "balances.csv", "--json"]
    total_hash_rate = json.loads(subprocess.check_output([*command, *options], cwd=directory))["total_hash_rate"]
    for node, weight in zip(nodes, weights, strict=True):
        node.settings["hash_rate"] = total_hash_rate * weight / sum(weights)
        node.settings["network.bootstrap_addresses"] = [peer.peer_address for peer in nodes if peer is not node]
    return nodes


def spend_balance(node: Node, recipient: str, timeout: int) -> str | None:
    """Pays 900 of the payer's 1,000 NIL through `node`, and returns the transaction's id if it becomes final."""
    command = [BINARY, "transfer", "--node", node.url, "--key", node.directory.parent / "payer.key", "--to", recipient]
    command += ["--amount", "900", "--asset", "NIL", "--timeout", f"{timeout}s", "--json"]
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    return json.loads(result.stdout)["id"] if result.returncode == 0 else None


def wait_for_hash_rate(nodes: list[Node], hash_rate: float) -> None:
    """Waits until each node measures about `hash_rate`. Its moving average starts at the reference hash rate."""

    def is_measured(node: Node) -> bool:
        view = fetch_json(node.url, "consensus")
        return bool(0.7 < view.get("measured_vote_rate", 0) * view.get("vote_work", 0) / hash_rate < 1.3)

    wait_until(lambda: all(map(is_measured, nodes)))


def approve_parameter(node: Node, change: str) -> subprocess.CompletedProcess[str]:
    command = [BINARY, "parameters", "approve", "--config", str(node.config_file), change, "--json"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def approve_hash_rate(nodes: list[Node], hash_rate: float) -> None:
    wait_for_hash_rate(nodes, hash_rate)
    for node in nodes:
        approve_parameter(node, f"reference_hash_rate={hash_rate}").check_returncode()
