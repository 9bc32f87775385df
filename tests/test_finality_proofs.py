"""A client hands its last final block to a signer that lacks it, and to one that has finalized a rival."""

import shutil
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import urllib3
from founded_network import fetch_json, is_ready
from processes import start_process, stop_process

from devnet import run_devnet, wait_until

OPTIONS = ["--no-proxy", "--parameter", "epoch_length=1024"]


def submit_proof(url: str, proof: str) -> Any:
    return urllib3.request("POST", f"{url}/v1/finality-proofs", json={"proof": proof}).json()


def test_proof_stops_a_signer_that_is_behind_and_halts_one_with_a_rival(tmp_path: Path) -> None:
    # Two devnets have the same genesis and keys, like a signer before and after a rollback of its whole machine.
    with run_devnet(tmp_path, 1, *OPTIONS) as devnet, ExitStack() as stack:
        url = devnet.urls[0]
        wait_until(lambda: fetch_json(url, "status")["final_height"] >= 60)
        early_proof, late_proof = (fetch_json(url, f"blocks/{height}/proof")["proof"] for height in (2, 60))
        assert submit_proof(url, late_proof) == {"relation": "contains"}
        shutil.copytree(devnet.directory, tmp_path / "rival/devnet", ignore=shutil.ignore_patterns("nodes", "devnet.*"))
        rival = stack.enter_context(run_devnet(tmp_path / "rival", 1, *OPTIONS))
        url, node = rival.urls[0], rival.nodes[0]
        wait_until(lambda: fetch_json(url, "status")["final_height"] >= 2)

        forged_proof = late_proof[:-80] + "00" * 8 + late_proof[-64:]
        assert submit_proof(url, forged_proof)["error"]["message"].startswith("proof is invalid")
        wait_until(lambda: is_ready(url))

        assert submit_proof(url, late_proof) == {"relation": "behind"}
        wait_until(lambda: fetch_json(url, "status")["withheld_reason"] == "syncing")
        stop_process(node["pid"])
        start_process(stack, node["command"])
        wait_until(lambda: fetch_json(url, "status"))
        time.sleep(8)
        status = fetch_json(url, "status")
        assert (status["withheld_reason"], status["is_signing"]) == ("syncing", False)

        assert submit_proof(url, early_proof) == {"relation": "conflict"}
        wait_until(lambda: fetch_json(url, "status")["withheld_reason"] == "halted")
