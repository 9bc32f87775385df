"""A node whose disk is replaced by a small one is ready only once it has the whole history."""

from contextlib import ExitStack
from pathlib import Path

from founded_network import fetch_json, is_ready
from processes import start_process, stop_process
from volumes import mount_file_system, requires_root

from devnet import run_devnet, wait_until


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
