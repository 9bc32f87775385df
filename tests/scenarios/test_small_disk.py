"""Nodes on small disks."""

import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import fetch_json, found_network, is_ready
from processes import start_process, stop_process
from test_archive import start_and_wait
from volumes import mount_file_system, requires_root

from devnet import create_address, run_command, run_devnet, wait_until


@requires_root
def test_replaced_node_is_not_ready_until_the_history_fits(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 4, "--parameter", "snapshot_interval=16") as devnet, ExitStack() as stack:
        node, url = devnet.nodes[0], devnet.urls[0]
        data_directory = Path(node["data_directory"])
        wait_until(lambda: fetch_json(url, "status")["final_height"] > 50)
        stop_process(node["pid"])
        mount_file_system(stack, "tmpfs", "size=64m", data_directory)
        filler_file = data_directory / "filler"
        filler_file.write_bytes(bytes(40 << 20))
        start_process(stack, node["command"])
        wait_until(lambda: is_ready(url) or "no space" in str(fetch_json(url, "ready")))
        assert not is_ready(url)
        filler_file.unlink()
        wait_until(lambda: is_ready(url))
        assert fetch_json(url, "status")["first_stored_height"] == 1


@requires_root
@pytest.mark.parametrize(
    ("has_served_account", "expects_all_pruned"),
    [
        (False, False),
        (True, False),
        pytest.param(
            False, True, marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: no space for the index")
        ),
    ],
)
def test_node_prunes_for_space_when_it_starts_on_a_full_disk(
    tmp_path: Path, has_served_account: bool, expects_all_pruned: bool
) -> None:
    """Without the served account, the node has had the default settings until then."""
    with ExitStack() as stack:
        mount_file_system(stack, "tmpfs", "size=256m", tmp_path / "node-0")
        [node], recipient = found_network(stack, tmp_path, [1], "--parameter=snapshot_interval=16"), create_address()
        (tmp_path / "served.txt").write_text(f"{recipient}\n")
        pruning = {"storage.min_free_bytes": 32 << 20}
        node.settings["storage.segment_bytes"] = 1 << 20
        if has_served_account:
            node.settings |= pruning | {"storage.served_accounts_file": "../served.txt"}
        start_and_wait(node)
        for _ in range(12):
            rows = "".join(f"{recipient},NIL,0.001,{os.urandom(30).hex()}\n" for _ in range(5_000))
            (tmp_path / "rows.csv").write_text(f"recipient,asset,amount,reference\n{rows}")
            run_command("pay", tmp_path / "rows.csv", "--key", tmp_path / "payer.key", "--node", node.url)
        height = fetch_json(node.url, "status")["final_height"]
        wait_until(lambda: fetch_json(node.url, "status")["final_height"] > height + 48)
        node.stop()
        free_bytes = 0 if has_served_account else 4 << 20
        (node.directory / "filler").write_bytes(bytes(shutil.disk_usage(node.directory).free - free_bytes))
        node.settings |= pruning
        # The disk has no space for the settings.
        node.config_file = tmp_path / "node.toml"
        node.settings |= {name: f"node-0/{node.settings[name]}" for name in ["key_file", "data_directory"]}
        if has_served_account:
            node.settings["storage.served_accounts_file"] = "served.txt"
        node.start()
        wait_until(lambda: is_ready(node.url) and fetch_json(node.url, "status").get("first_stored_height", 0) > 1)
        if expects_all_pruned:
            # The log has less than min_free_bytes, so every segment but the newest must go.
            wait_until(lambda: len(list((node.directory / "data/log").glob("*.log"))) <= 2, 30)
