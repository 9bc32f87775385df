"""Replaces the binary of a release with block version 3, one node after another, under load and with a kill."""

import json
import os
import select
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from founded_network import fetch_json, is_ready

from devnet import BINARY, wait_until

# Separated like PATH. A directory from an archive counts as a copy, so only the release itself can write one.
RELEASE_BINARIES = [path for path in os.environ.get("NILVARA_RELEASE_BINARIES", "").split(os.pathsep) if path]
EPOCH_LENGTH = 48


def start_process(stack: ExitStack, command: list[Any], **options: Any) -> subprocess.Popen[bytes]:
    process = stack.enter_context(subprocess.Popen(command, **options))
    stack.callback(process.terminate)
    return process


def get_final_height(node: Any) -> int:
    return int(fetch_json(node["api_url"], "status").get("final_height", 0))


@pytest.mark.parametrize("release_binary", RELEASE_BINARIES)
def test_upgrade_scenario_of_the_fault_suite(tmp_path: Path, release_binary: str) -> None:
    options = ["--nodes=4", "--rate=200", "--scenario=upgrade", f"--release-binary={release_binary}"]
    subprocess.check_call([BINARY, "fault-suite", *options, "--data-directory", tmp_path])


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("release_binary", RELEASE_BINARIES)
def test_upgrade_loses_nothing(tmp_path: Path, release_binary: str, stop_signal: signal.Signals) -> None:
    directory, history_file = tmp_path / "devnet", tmp_path / "history.jsonl"
    options = [f"--parameter=epoch_length={EPOCH_LENGTH}", "--parameter=snapshot_interval=16"]
    with ExitStack() as stack:
        start_process(stack, [release_binary, "devnet", "--nodes=4", "--data-directory", directory, *options])
        wait_until((directory / "devnet.json").exists)
        nodes = json.loads((directory / "devnet.json").read_text())["nodes"]
        wait_until(lambda: get_final_height(nodes[0]) > 0)
        load_options = ["--plain", "--rate=200", "--duration=60s", "--history", history_file, "--json"]
        load = start_process(stack, [BINARY, "load", "--devnet", directory, *load_options], stdout=subprocess.PIPE)
        wait_until(lambda: get_final_height(nodes[0]) > 16)
        period_path = f"heights?before_timestamp_ms={int(time.time() * 1_000)}"
        wait_until(lambda: get_final_height(nodes[0]) > EPOCH_LENGTH + 16)
        period = fetch_json(nodes[0]["api_url"], period_path)
        assert period["is_closed"]

        def upgrade_node(node: Any) -> subprocess.Popen[bytes]:
            descriptor = os.pidfd_open(node["pid"])
            stack.callback(os.close, descriptor)
            signal.pidfd_send_signal(descriptor, stop_signal)
            assert select.select([descriptor], [], [], 60)[0], "the node still runs after 60 s"
            return start_process(stack, [BINARY, *node["command"][1:]])

        # The old nodes continue without the first, and neither side has a quorum after the second.
        upgrade_node(nodes[0])
        height = get_final_height(nodes[1])
        wait_until(lambda: get_final_height(nodes[1]) > height + 4)
        process = upgrade_node(nodes[1])
        wait_until(lambda: get_final_height(nodes[1]) > 0)
        process.kill()
        process.wait()
        start_process(stack, [BINARY, *nodes[1]["command"][1:]])
        upgrade_node(nodes[2])
        start_time = time.monotonic()
        wait_until(lambda: all(is_ready(node["api_url"]) for node in nodes[:3]), 60)
        print(f"finality resumed {time.monotonic() - start_time:.1f} s after the third upgrade")
        process = upgrade_node(nodes[3])
        height = get_final_height(nodes[0])
        wait_until(lambda: all(get_final_height(node) > height + EPOCH_LENGTH for node in nodes))

        report = json.loads(load.communicate()[0].splitlines()[-1])
        assert report["pending_count"] == 0 and report["final_count"] > 0, report
        subprocess.check_call([BINARY, "check-history", history_file])
        for node in nodes:
            assert fetch_json(node["api_url"], period_path)["height"] == period["height"]
            assert fetch_json(node["api_url"], "consensus")["signing"]["is_disk_trusted"]
            block = fetch_json(node["api_url"], f"blocks/{get_final_height(node)}")
            assert abs(block["timestamp_ms"] / 1_000 - time.time()) < 30

        # The release must not sign from limits that it cannot read.
        process.terminate()
        process.wait()
        assert start_process(stack, nodes[3]["command"]).wait(60) != 0
