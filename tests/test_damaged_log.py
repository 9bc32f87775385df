"""A node that has lost any part of its log or its state starts, and fetches the blocks from its peers."""

import math
import os
import shutil
import signal
import struct
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import fetch_json, is_ready
from processes import start_process, stop_process

from devnet import Devnet, run_devnet, wait_until


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Devnet, ExitStack]]:
    options = ["--set", "storage.segment_bytes=32768", "--parameter", "snapshot_interval=16"]
    with run_devnet(tmp_path_factory.mktemp("network"), 4, *options) as devnet, ExitStack() as stack:
        wait_until(lambda: fetch_json(devnet.urls[0], "status")["final_height"] > 40)
        yield devnet, stack


def list_segments(directory: Path) -> list[Path]:
    return sorted(directory.glob("log/*.log"))


def remove_last_segment(directory: Path) -> None:
    list_segments(directory)[-1].unlink()


def truncate_last_segment(directory: Path) -> None:
    os.truncate(list_segments(directory)[-1], 8200)


def remove_first_segment(directory: Path) -> None:
    list_segments(directory)[0].unlink()


def remove_old_segment_and_heights(directory: Path) -> None:
    path = list_segments(directory)[1]
    path.unlink()
    path.with_suffix(".heights").unlink()


def remove_segments_above_snapshot(directory: Path) -> None:
    max(directory.glob("snapshots/*.snapshot")).unlink()
    for path in list_segments(directory)[-4:-1]:
        path.unlink()


def flip_bytes(path: Path) -> None:
    """Changes the file in place, and so under all of its hard links."""
    with path.open("r+b") as file:
        content = bytes(byte ^ 1 for byte in file.read(100))
        file.seek(0)
        file.write(content)


def damage_newest_state_table(directory: Path) -> None:
    flip_bytes(max(max(directory.glob("state/snapshot-*")).glob("tables/*"), key=lambda path: int(path.name)))


def damage_every_state_table_and_remove_first_segment(directory: Path) -> None:
    """Only peers have the state then."""
    for path in {path.stat().st_ino: path for path in directory.glob("state/snapshot-*/tables/*")}.values():
        flip_bytes(path)
    remove_first_segment(directory)


def remove_state(directory: Path) -> None:
    shutil.rmtree(directory / "state")


@pytest.mark.parametrize(
    "damage_log",
    [
        damage_newest_state_table,
        remove_state,
        remove_last_segment,
        truncate_last_segment,
        remove_segments_above_snapshot,
        remove_old_segment_and_heights,
        remove_first_segment,
        damage_every_state_table_and_remove_first_segment,
    ],
)
def test_node_repairs_its_log(network: tuple[Devnet, ExitStack], damage_log: Callable[[Path], None]) -> None:
    devnet, stack = network
    node, url = devnet.nodes[0], devnet.urls[0]
    heights = range(1, fetch_json(url, "status")["final_height"] + 1)

    def list_hashes() -> list[str | None]:
        return [fetch_json(url, f"blocks/{height}").get("hash") for height in heights]

    expected_hashes = list_hashes()
    stop_process(node["pid"])
    damage_log(devnet.directory / "nodes/0/data")
    node["pid"] = start_process(stack, node["command"]).pid
    wait_until(lambda: is_ready(url) and list_hashes() == expected_hashes)


def test_node_ignores_sighup(network: tuple[Devnet, ExitStack]) -> None:
    devnet, _ = network
    height = fetch_json(devnet.urls[1], "status")["final_height"]
    os.kill(devnet.nodes[1]["pid"], signal.SIGHUP)
    wait_until(lambda: fetch_json(devnet.urls[1], "status")["final_height"] > height + 3)


def list_finalization_ends(content: bytes) -> Iterator[int]:
    """Yields the offset of the last byte of each finalization record of a segment."""
    offset = 8192
    while offset + 13 <= len(content):
        kind, length = struct.unpack_from("<BQ", content, offset)
        if kind == 2:
            yield offset + 12 + length
        offset += 13 + length + 4 * math.ceil(length / 1024)


@pytest.mark.parametrize("has_epoch_proofs", [True, False])
def test_node_starts_with_damaged_proofs_above_its_snapshot(tmp_path: Path, has_epoch_proofs: bool) -> None:
    options = ["--set", "storage.segment_bytes=32768", "--set", "storage.replay_history=true"]
    options += ["--parameter", "epoch_length=16"]
    with run_devnet(tmp_path, 4, *options) as devnet, ExitStack() as stack:
        node, url, directory = devnet.nodes[0], devnet.urls[0], devnet.directory / "nodes/0/data"
        wait_until(lambda: fetch_json(url, "status")["final_height"] > 40)
        expected_hash = fetch_json(url, "blocks/16")["hash"]
        stop_process(node["pid"])
        for path in [*directory.glob("snapshots/*"), *([] if has_epoch_proofs else directory.glob("epochs/*.proof"))]:
            path.unlink()
        for path in list_segments(directory)[:-1]:
            content = bytearray(path.read_bytes())
            for offset in list_finalization_ends(bytes(content)):
                content[offset] ^= 1
            path.write_bytes(content)
        process = start_process(stack, node["command"])
        node["pid"] = process.pid
        wait_until(lambda: process.poll() is not None or is_ready(url))
        assert process.poll() is None
        wait_until(lambda: fetch_json(url, "blocks/16").get("hash") == expected_hash)
