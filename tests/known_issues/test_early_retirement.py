"""A retired node whose peers have committed further blocks before they stopped."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from processes import start_process
from retirement import run_restored_node, wait_for_height

NEEDS_SUCCESSOR = pytest.mark.xfail(reason="only `successor create` reports the missed blocks final")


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
