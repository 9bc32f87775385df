"""A node whose configured key has weight, and cannot sign, must not look ready to a rolling restart."""

import time
from contextlib import ExitStack
from pathlib import Path

import urllib3
from founded_network import Node, fetch_json, found_network, is_ready

from devnet import run_command, wait_until


def start_founders(stack: ExitStack, directory: Path) -> list[Node]:
    nodes = found_network(stack, directory, [1] * 4)
    for node in nodes:
        node.start()
    wait_until(lambda: all(is_ready(node.url) for node in nodes))
    return nodes


def test_replaced_key_alone_is_refused(tmp_path: Path) -> None:
    with ExitStack() as stack:
        node = start_founders(stack, tmp_path)[0]
        run_command("key", "generate", node.directory / "new.key")
        original_settings = node.settings
        node.stop()
        node.settings = original_settings | {"key_file": "new.key", "previous_key_file": "node.key"}
        node.start()
        wait_until(lambda: is_ready(node.url))
        node.stop()
        node.settings = original_settings
        node.start()
        wait_until(lambda: node.process.poll() is not None or is_ready(node.url))
        assert node.process.poll() == 1


def test_handover_stays_pending_without_previous_key_file(tmp_path: Path) -> None:
    with ExitStack() as stack:
        node = start_founders(stack, tmp_path)[0]
        run_command("key", "generate", node.directory / "new.key")
        node.stop()
        node.settings = node.settings | {"key_file": "new.key"}
        node.start()
        wait_until(lambda: is_ready(node.url))
        assert fetch_json(node.url, "consensus")["signing"]["is_handover_pending"]


def test_retired_key_is_not_ready_on_a_network_that_continues(tmp_path: Path) -> None:
    with ExitStack() as stack:
        node, observer, *_ = start_founders(stack, tmp_path)
        node.stop()
        run_command("successor", "retire", "--config", node.config_file, "--output", tmp_path / "report")
        node.start()
        min_height = fetch_json(observer.url, "status")["tip_height"] + 20
        wait_until(lambda: fetch_json(node.url, "status").get("final_height", 0) >= min_height)
        for _ in range(50):
            assert not is_ready(node.url)
            time.sleep(0.2)
        metrics = urllib3.request("GET", f"{node.url}/metrics").data.decode().splitlines()
        assert {"nilvara_own_weight_ratio 0.25", "nilvara_signing 0.0"} <= set(metrics)
