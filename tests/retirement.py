"""Runs a retired node on a backup from before its retirement."""

import shutil
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import urllib3
from processes import start_process, stop_process

from devnet import Devnet, run_command, run_devnet, wait_until


def query_node(devnet: Devnet, index: int, path: str) -> dict:
    """Returns the body of node `index`'s response, which is empty if the node does not listen."""
    with suppress(urllib3.exceptions.HTTPError):
        url = f"{devnet.urls[index]}/v1/{path}"
        return urllib3.request("GET", url, retries=False).json()
    return {}


def query_account(devnet: Devnet, index: int) -> dict:
    return query_node(devnet, index, f"accounts/{devnet.keys[0].address}")


def wait_for_height(devnet: Devnet, index: int, min_height: int, timeout: float = 180) -> int:
    """Returns the height of node `index`'s first account response at `min_height` or above."""
    heights = []

    def has_height() -> bool:
        heights.append(query_account(devnet, index).get("height", 0))
        return heights[-1] >= min_height

    wait_until(has_height, timeout)
    return heights[-1]


def retire_node(node: dict, report_file: Path) -> None:
    run_command("successor", "retire", "--config", node["config_file"], "--output", report_file)


def create_successor(node: dict, output_directory: Path) -> None:
    """Uses the reports beside `output_directory`."""
    options = ["--config", node["config_file"], "--output-directory", output_directory]
    run_command("successor", "create", *options, *output_directory.parent.glob("*.report"))


def assert_syncing(devnet: Devnet) -> None:
    for _ in range(20):
        response = query_account(devnet, 0)
        assert response.get("error", {}).get("code") == "syncing", response
        time.sleep(0.1)


@contextmanager
def run_restored_node(
    directory: Path,
    *,
    retires_original: bool = True,
    retires_backup: bool = False,
    has_successor: bool = False,
    missed_block_count: int = 0,
) -> Iterator[tuple[Devnet, int]]:
    """Yields a retired network in which only node 0 runs, and a height above the backup that this node has reported."""
    with run_devnet(directory) as devnet, ExitStack() as stack:
        node, data_directory = devnet.nodes[0], devnet.directory / "nodes/0/data"
        wait_for_height(devnet, 0, 2)
        stop_process(node["pid"])
        shutil.copytree(data_directory, directory / "backup")
        node["pid"] = start_process(stack, node["command"]).pid
        reported_height = wait_for_height(devnet, 0, wait_for_height(devnet, 0, 2) + 5)
        wait_for_height(devnet, 1, reported_height)
        for index, entry in enumerate(devnet.nodes):
            if index == 1 and missed_block_count:
                wait_for_height(devnet, 1, wait_for_height(devnet, 1, 1) + missed_block_count)
            stop_process(entry["pid"])
            if index > 0 or retires_original:
                retire_node(entry, directory / f"{index}.report")
        if has_successor:
            for index, entry in enumerate(devnet.nodes):
                create_successor(entry, directory / f"successor-{index}")
        data_directory.rename(directory / "original")
        (directory / "backup").rename(data_directory)
        if retires_backup:
            retire_node(node, directory / "backup.report")
        node["pid"] = start_process(stack, node["command"]).pid
        wait_until(lambda: query_account(devnet, 0))
        yield devnet, reported_height
