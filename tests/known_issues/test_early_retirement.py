"""Retired nodes that stay `syncing` until `successor create`."""

import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from processes import start_process, stop_process
from retirement import create_successor, query_account, retire_node, run_restored_node, wait_for_height

from devnet import run_devnet, wait_until

NEEDS_SUCCESSOR = pytest.mark.xfail(reason="only `successor create` reports the missed blocks final")
COPY_NEEDS_SUCCESSOR = pytest.mark.xfail(reason="only `successor create` distinguishes a complete copy from a backup")


@pytest.mark.parametrize("has_successor", [True, pytest.param(False, marks=NEEDS_SUCCESSOR)])
def test_retired_node_answers_after_it_has_fetched_missed_blocks(tmp_path: Path, has_successor: bool) -> None:
    with (
        run_restored_node(tmp_path, has_successor=has_successor, missed_block_count=5) as (devnet, reported_height),
        ExitStack() as stack,
    ):
        for node in devnet.nodes[1:]:
            start_process(stack, node["command"])
        wait_for_height(devnet, 1, reported_height)
        wait_for_height(devnet, 0, reported_height, timeout=20)


@pytest.mark.parametrize("has_successor", [True, pytest.param(False, marks=COPY_NEEDS_SUCCESSOR)])
def test_node_that_retires_in_a_complete_copy_answers(tmp_path: Path, has_successor: bool) -> None:
    with run_devnet(tmp_path) as devnet, ExitStack() as stack:
        reported_height = wait_for_height(devnet, 0, 2)
        for node in devnet.nodes:
            stop_process(node["pid"])
        # The copied marker makes the disk untrusted, as any copy is under release c5a38ba.
        node_directory = devnet.directory / "nodes/0"
        shutil.copytree(node_directory.rename(tmp_path / "original"), node_directory)
        for index, node in enumerate(devnet.nodes):
            retire_node(node, tmp_path / f"{index}.report")
        for index, node in enumerate(devnet.nodes):
            if has_successor:
                create_successor(node, tmp_path / f"successor-{index}")
            start_process(stack, node["command"])
        wait_until(lambda: query_account(devnet, 0))
        wait_for_height(devnet, 0, reported_height, timeout=10)
