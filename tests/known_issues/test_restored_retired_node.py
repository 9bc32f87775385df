from contextlib import ExitStack
from pathlib import Path

import pytest
from processes import start_process
from retirement import run_restored_node, wait_for_height


@pytest.mark.xfail(reason="`syncing` ends with the reports of a quorum, and retired keys send none")
def test_restored_retired_node_answers_once_it_has_caught_up(tmp_path: Path) -> None:
    with run_restored_node(tmp_path) as (devnet, reported_height), ExitStack() as stack:
        for node in devnet.nodes[1:]:
            start_process(stack, node["command"])
        wait_for_height(devnet, 1, reported_height)
        wait_for_height(devnet, 0, reported_height, timeout=20)
