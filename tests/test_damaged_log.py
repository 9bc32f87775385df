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


def test_node_without_a_sealed_segment_above_its_snapshot_refuses_to_start(tmp_path: Path) -> None:
    options = ["--set", "storage.segment_bytes=32768", "--parameter", "snapshot_interval=16"]
    with run_devnet(tmp_path, 4, *options) as devnet, ExitStack() as stack:
        node, data_directory = devnet.nodes[0], devnet.directory / "nodes/0/data"
        wait_until(lambda: list(data_directory.glob("snapshots/*.snapshot")))
        snapshot_path = max(data_directory.glob("snapshots/*.snapshot"))
        snapshot = snapshot_path.read_bytes()

        def list_segments_above_snapshot() -> list[Path]:
            paths = sorted(data_directory.glob("log/*.log"))
            # Of segments with the same first height, only the last one finalizes a block.
            *sealed_segments, _ = {int(path.stem.split("-")[1]): path for path in paths}.items()
            return [path for height, path in sealed_segments if height > int(snapshot_path.stem)]

        wait_until(lambda: len(list_segments_above_snapshot()) > 1)
        reported_height = wait_for_height(devnet, 0, 1)
        stop_process(node["pid"])
        for path in data_directory.glob("snapshots/*.snapshot"):
            path.unlink()
        snapshot_path.write_bytes(snapshot)
        path = list_segments_above_snapshot()[0]
        moved_path = path.rename(tmp_path / path.name)
        expected_files = read_block_files(data_directory)
        result = subprocess.run(node["command"], capture_output=True, text=True, timeout=60, check=False)
        assert result.returncode != 0
        assert path.name in result.stderr.partition("error:")[2]
        assert read_block_files(data_directory).keys() == expected_files.keys()
        moved_path.rename(path)
        node["pid"] = start_process(stack, node["command"]).pid
        assert wait_for_height(devnet, 0, 1) >= reported_height
