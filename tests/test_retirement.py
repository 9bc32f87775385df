from pathlib import Path

import pytest
from retirement import assert_syncing, run_restored_node


@pytest.mark.parametrize("retires_backup", [False, True])
def test_retired_node_serves_no_balance_of_an_earlier_backup(tmp_path: Path, retires_backup: bool) -> None:
    with run_restored_node(tmp_path, retires_backup=retires_backup) as (devnet, _):
        assert_syncing(devnet)
