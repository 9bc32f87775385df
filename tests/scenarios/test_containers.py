"""Founders whose image holds the mark of `key generate --data-directory` recreate their containers."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import Node, fetch_json, found_network, is_ready, spend_balance
from volumes import mount_file_system, requires_root

from devnet import create_address, wait_until


def start_container(stack: ExitStack, node: Node, name: str) -> None:
    """Runs `node` on a new layer over its image, until `stack` closes."""
    layers = {part: node.directory.with_suffix(f".{name}-{part}") for part in ("upperdir", "workdir")}
    for directory in layers.values():
        directory.mkdir()
    layers["lowerdir"] = node.directory.with_suffix(".image")
    mount_file_system(stack, "overlay", ",".join(f"{part}={path}" for part, path in layers.items()), node.directory)
    node.start()
    stack.callback(node.stop)


# Three containers are a quorum. One becomes trusted through its peers, and signs before it is recreated.
@requires_root
@pytest.mark.parametrize("container_count", [3, 1])
def test_recreated_containers_are_untrusted_and_finalize_nothing(tmp_path: Path, container_count: int) -> None:
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [1] * 4)
        containers, others = nodes[:container_count], nodes[container_count:]
        with ExitStack() as first_run:
            for node in containers:
                node.directory.rename(node.directory.with_suffix(".image"))
                start_container(first_run, node, "first")
            for node in others:
                node.start()
                first_run.callback(node.stop)
            if container_count == 1:
                wait_until(lambda: is_ready(nodes[0].url))
                assert spend_balance(nodes[0], create_address(), 180)
                assert fetch_json(nodes[0].url, "consensus")["signing"]["is_disk_trusted"]
            else:
                wait_until(lambda: fetch_json(nodes[0].url, "status"))
                spend_balance(nodes[0], create_address(), 20)
        for node in containers:
            start_container(stack, node, "second")
        wait_until(lambda: all(fetch_json(node.url, "status") for node in containers))
        assert not spend_balance(nodes[0], create_address(), 42), "a second history is final"
        for node in containers:
            assert fetch_json(node.url, "status")["withheld_reason"] == "syncing"
            assert not fetch_json(node.url, "consensus")["signing"]["is_disk_trusted"]
