from contextlib import ExitStack
from pathlib import Path

import pytest
from processes import start_process
from retirement import assert_syncing, run_restored_node, wait_for_height


@pytest.mark.xfail(reason="`syncing` ends with the reports of a quorum, and retired keys send none")
def test_restored_retired_node_answers_once_it_has_caught_up(tmp_path: Path) -> None:
    with run_restored_node(tmp_path) as (devnet, reported_height), ExitStack() as stack:
        for node in devnet.nodes[1:]:
            start_process(stack, node["command"])
        wait_for_height(devnet, 1, reported_height)
        wait_for_height(devnet, 0, reported_height, timeout=20)


@pytest.mark.xfail(reason="the directory with which a key first retires answers queries, even if it is untrusted")
def test_node_that_first_retires_on_a_backup_serves_no_old_balance(tmp_path: Path) -> None:
    with run_restored_node(tmp_path, retires_original=False, retires_backup=True) as (devnet, _):
        assert_syncing(devnet)
