"""Needs the binary of the release 9b2e6f3, since a directory from an archive counts as a copy."""

import os
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import fetch_json, found_network, is_ready

from devnet import BINARY, wait_until

FIRST_RELEASE_BINARY = os.environ.get("NILVARA_FIRST_RELEASE_BINARY", "")


@pytest.mark.skipif(not FIRST_RELEASE_BINARY, reason="NILVARA_FIRST_RELEASE_BINARY is not set")
def test_original_directory_counts_after_a_kill_at_its_format_change(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [1] * 4, binary=FIRST_RELEASE_BINARY)
        for node in nodes:
            node.start()
        wait_until(lambda: all(fetch_json(node.url, "status").get("final_height", 0) >= 3 for node in nodes))
        for node in nodes:
            node.stop()
            node.binary = BINARY
        format_file = nodes[0].directory / "data/format"
        original_format, deadline = format_file.read_text(), time.monotonic() + 180
        nodes[0].start()
        while format_file.read_text() == original_format:
            assert time.monotonic() < deadline, "the format file is unchanged after 180 s"
        nodes[0].process.kill()
        nodes[0].process.wait()
        for node in nodes[:3]:
            node.start()
        wait_until(lambda: all(is_ready(node.url) for node in nodes[:3]), 45)
