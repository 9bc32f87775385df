"""The keys of the first epoch certify a rival history, after the node has followed its own for two signer windows."""

import shutil
import time
from contextlib import ExitStack
from pathlib import Path

import urllib3
from founded_network import fetch_json, is_ready
from processes import start_process, stop_process

from devnet import run_devnet, wait_until

OPTIONS = ["--no-proxy", "--parameter", "window_epochs=4", "--parameter", "attacker_share=0.01"]


def test_keys_of_a_past_epoch_do_not_halt_a_running_or_restarted_node(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 1, *OPTIONS) as devnet, ExitStack() as stack:
        shutil.copytree(devnet.directory, tmp_path / "rival/devnet", ignore=shutil.ignore_patterns("nodes", "devnet.*"))
        with run_devnet(tmp_path / "rival", 1, *OPTIONS) as rival:
            wait_until(lambda: "proof" in fetch_json(rival.urls[0], "blocks/2/proof"))
            submission = {"proof": fetch_json(rival.urls[0], "blocks/2/proof")["proof"]}
        node, url = devnet.nodes[0], devnet.urls[0]
        wait_until(lambda: fetch_json(url, "status")["final_height"] > 160, 600)
        for _ in range(2):
            response = urllib3.request("POST", f"{url}/v1/finality-proofs", json=submission)
            assert response.json() == {"relation": "conflict"}
            time.sleep(2)
            assert fetch_json(url, "status")["conflict_height"] is None
            stop_process(node["pid"])
            node["pid"] = start_process(stack, node["command"]).pid
            wait_until(lambda: is_ready(url))
