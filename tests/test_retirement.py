from contextlib import ExitStack
from pathlib import Path

import pytest
from processes import start_process, stop_process
from retirement import assert_syncing, create_successor, run_restored_node, wait_for_height


@pytest.mark.parametrize("retires_backup", [False, True])
def test_retired_node_serves_no_balance_of_an_earlier_backup(tmp_path: Path, retires_backup: bool) -> None:
    with run_restored_node(tmp_path, retires_backup=retires_backup) as (devnet, _):
        assert_syncing(devnet)


def test_restored_retired_node_answers_once_it_has_caught_up(tmp_path: Path) -> None:
    with run_restored_node(tmp_path, has_successor=True) as (devnet, reported_height), ExitStack() as stack:
        for node in devnet.nodes[1:]:
            start_process(stack, node["command"])
        wait_for_height(devnet, 1, reported_height)
        wait_for_height(devnet, 0, reported_height, timeout=20)


def test_node_that_first_retires_on_a_backup_serves_no_old_balance(tmp_path: Path) -> None:
    with (
        run_restored_node(tmp_path, retires_original=False, retires_backup=True) as (devnet, reported_height),
        ExitStack() as stack,
    ):
        assert_syncing(devnet)
        stop_process(devnet.nodes[0]["pid"])
        create_successor(devnet.nodes[0], tmp_path / "successor")
        start_process(stack, devnet.nodes[0]["command"])
        assert wait_for_height(devnet, 0, 1) >= reported_height
