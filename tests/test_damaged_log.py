"""A node without its last segment refuses to start. It fetches the blocks of a missing old one."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

import urllib3
from processes import start_process, stop_process
from retirement import wait_for_height

from devnet import run_devnet, wait_until


def read_block_files(data_directory: Path) -> dict[Path, bytes]:
    patterns = ["log/*.log", "snapshots/*.snapshot"]
    return {path: path.read_bytes() for pattern in patterns for path in data_directory.glob(pattern)}


def test_node_without_an_intact_last_segment_refuses_to_start_and_changes_nothing(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 4, "--set", "storage.segment_bytes=32768") as devnet, ExitStack() as stack:
        node, data_directory = devnet.nodes[0], devnet.directory / "nodes/0/data"
        wait_until(lambda: len(list(data_directory.glob("log/*.log"))) > 3)
        reported_height = wait_for_height(devnet, 0, 1)
        stop_process(node["pid"])
        *sealed_paths, path = sorted(data_directory.glob("log/*.log"))
        content = path.read_bytes()

        def assert_refused(expected_message: str) -> None:
            expected_files = read_block_files(data_directory)
            result = subprocess.run(node["command"], capture_output=True, text=True, timeout=60, check=False)
            assert result.returncode != 0
            assert expected_message in result.stderr
            assert read_block_files(data_directory) == expected_files

        path.unlink()
        assert_refused(f"lacks log segment {len(sealed_paths)}")
        path.write_bytes(content[:8200])
        assert_refused(path.name)
        path.write_bytes(content)
        node["pid"] = start_process(stack, node["command"]).pid
        assert wait_for_height(devnet, 0, 1) >= reported_height


def test_node_without_an_old_segment_starts_and_fetches_its_blocks(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 4, "--set", "storage.segment_bytes=32768") as devnet, ExitStack() as stack:
        node, data_directory = devnet.nodes[0], devnet.directory / "nodes/0/data"
        wait_until(lambda: list(data_directory.glob("snapshots/*.snapshot")))
        reported_height = wait_for_height(devnet, 0, 1)
        url = f"{devnet.urls[0]}/v1/blocks/1"
        expected_hash = urllib3.request("GET", url).json()["hash"]
        stop_process(node["pid"])
        min(data_directory.glob("log/*.log")).unlink()
        node["pid"] = start_process(stack, node["command"]).pid
        assert wait_for_height(devnet, 0, 1) >= reported_height
        wait_until(lambda: urllib3.request("GET", url, retries=False).json().get("hash") == expected_hash)
