"""The lock of the data directory covers all writes of a stopping node."""

import fcntl
from contextlib import ExitStack
from pathlib import Path

from founded_network import fetch_json, found_network

from devnet import wait_until


def read_modification_times(directory: Path) -> dict[Path, int]:
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*")}


def test_no_file_changes_after_a_stopping_node_has_released_the_lock(tmp_path: Path) -> None:
    with ExitStack() as stack:
        [node] = found_network(stack, tmp_path, [1])
        node.start()
        wait_until(lambda: fetch_json(node.url, "status").get("final_height", 0) > 0)
        data_directory = node.directory / "data"
        with (data_directory / "lock").open() as lock_file:
            node.process.terminate()
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            modification_times = read_modification_times(data_directory)
        assert node.process.wait() == 0
        assert read_modification_times(data_directory) == modification_times
