import time
from pathlib import Path

from retirement import query_account, run_restored_node


def test_retired_node_serves_no_balance_of_an_earlier_backup(tmp_path: Path) -> None:
    with run_restored_node(tmp_path) as (devnet, _):
        for _ in range(20):
            response = query_account(devnet, 0)
            assert response.get("error", {}).get("code") == "syncing", response
            time.sleep(0.1)
