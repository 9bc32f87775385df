"""A signer whose newest blocks are damaged."""

from contextlib import ExitStack
from pathlib import Path

from processes import start_process, stop_process
from retirement import wait_for_height

from devnet import run_devnet, wait_until


def test_node_replaces_its_damaged_segments_from_peers(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 4, "--set", "storage.segment_bytes=32768") as devnet, ExitStack() as stack:
        node, data_directory = devnet.nodes[0], devnet.directory / "nodes/0/data"
        wait_until(lambda: len(list(data_directory.glob("log/*.log"))) > 3)
        # The last segment, and then one that the ledger needs because no snapshot is left.
        for repair_index, segment_index in enumerate([-1, 1]):
            height = wait_for_height(devnet, 0, 1)
            stop_process(node["pid"])
            path = sorted(data_directory.glob("log/*.log"))[segment_index]
            path.write_bytes(path.read_bytes()[:8200])
            for snapshot_path in data_directory.glob("snapshots/*"):
                snapshot_path.unlink()
            node["pid"] = start_process(stack, node["command"]).pid
            wait_for_height(devnet, 0, height + 1)
            assert (data_directory / f"damaged-{repair_index}" / path.name).stat().st_size == 8200
