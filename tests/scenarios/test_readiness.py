"""A node whose configured key has weight, and cannot sign, must not look ready to a rolling restart."""

from contextlib import ExitStack
from pathlib import Path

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
