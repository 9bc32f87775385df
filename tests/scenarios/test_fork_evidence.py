"""A node with a final payment meets a second devnet with the same keys, which has finalized the double spend."""

import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import urllib3
from forks import assert_not_final, connect_rival, create_fork, freeze_volume, restart_without_peers
from founded_network import fetch_json
from volumes import mount_new_volume, requires_root

from devnet import wait_until


@requires_root
def test_reported_halt_survives_a_kill_on_a_blocked_disk(tmp_path: Path) -> None:
    with ExitStack() as stack:
        volume = tmp_path / "devnet/nodes/0"
        mount_new_volume(stack, tmp_path / "disk.image", 512 << 20, volume)
        devnet, rival, payment_path = create_fork(stack, tmp_path, True)
        url = devnet.urls[0]

        def is_halted() -> bool:
            return fetch_json(url, payment_path).get("reason") == "halted"

        freeze = stack.enter_context(ExitStack())
        freeze_volume(freeze, volume)
        connect_rival(stack, devnet, rival)
        wait_until(lambda: fetch_json(url, payment_path).get("status") == "pending")
        with suppress(AssertionError):
            wait_until(is_halted, 10)
        if not is_halted():
            freeze.close()
            wait_until(is_halted)
        restart_without_peers(stack, freeze, devnet, rival)
        assert_not_final(url, payment_path)
        wait_until(is_halted)


@pytest.mark.parametrize("creates_accounts", [True, False])
def test_node_halts_although_the_rival_has_pruned_its_heights(tmp_path: Path, creates_accounts: bool) -> None:
    with ExitStack() as stack:
        devnet, rival, payment_path = create_fork(
            stack, tmp_path, creates_accounts, "--set", "storage.retained_heights=40"
        )
        url = devnet.urls[0]
        tip_height = fetch_json(url, "status")["tip_height"]
        wait_until(lambda: fetch_json(rival.urls[0], "status")["final_height"] > tip_height + 90, 600)
        wait_until(lambda: all("error" in fetch_json(peer, f"blocks/{tip_height + 1}") for peer in rival.urls), 600)
        connect_rival(stack, devnet, rival)

        def is_halted() -> bool:
            # Raises an error if the node has exited.
            status = urllib3.request("GET", f"{url}/v1/status", retries=False).json()
            assert status["final_height"] <= tip_height, "the node has adopted the rival's history"
            return status["withheld_reason"] == "halted"

        wait_until(is_halted)
        for _ in range(50):
            assert is_halted()
            assert fetch_json(url, payment_path)["reason"] == "halted"
            time.sleep(0.2)
