"""What real nodes tell clients and operators when the assumptions about signers fail."""

import shutil
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
import urllib3
from founded_network import Node, is_ready
from founded_network import fetch_json as poll_json
from processes import start_process, stop_process

from devnet import BINARY, create_address, run_devnet, wait_until
from nilvara import Client, UnresolvedError
from nilvara.transaction import Transfer, sign_transaction

SHORT_EPOCH_OPTIONS = ["--no-proxy", "--parameter", "epoch_length=20"]


def fetch_json(url: str, path: str) -> Any:
    return urllib3.request("GET", f"{url}/v1/{path}", retries=False).json()


def test_both_sides_of_a_fork_withdraw_their_outcomes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    # Two devnets have the same genesis and keys, so the signer equivocates, and each side has a quorum.
    with run_devnet(tmp_path, 1, "--no-proxy") as devnet, ExitStack() as stack:
        shutil.copytree(devnet.directory, tmp_path / "rival/devnet", ignore=shutil.ignore_patterns("nodes", "devnet.*"))
        rival = stack.enter_context(run_devnet(tmp_path / "rival", 1, "--no-proxy"))
        urls, genesis = devnet.urls + rival.urls, devnet.client.genesis
        wait_until(lambda: all(fetch_json(url, "status")["final_height"] for url in urls))
        operation = Transfer(create_address(), "USD", "1").to_operation(genesis)
        transactions = [sign_transaction(genesis, key, 0, 0, 1_000_000, [operation]) for key in devnet.keys[:2]]
        for url, transaction in zip(urls, transactions, strict=True):
            # A client that has seen one side refuses the other.
            monkeypatch.setenv("NILVARA_STATE_DIRECTORY", str(tmp_path / transaction.id))
            urllib3.request("POST", f"{url}/v1/transactions", json={"transaction": transaction.encoding.hex()})
            assert Client([url]).wait_for_outcomes([transaction.id], timeout=180)[0].is_final

        stop_process(rival.nodes[0]["pid"])
        command = rival.nodes[0]["command"]
        config_file = Path(command[command.index("--config") + 1])
        bootstrap = f'bootstrap_addresses = ["{devnet.nodes[0]["peer_address"]}"]'
        config_file.write_text(config_file.read_text().replace("bootstrap_addresses = []", bootstrap))
        start_process(stack, command)
        wait_until(lambda: all(fetch_json(url, "status")["withheld_reason"] == "halted" for url in urls))
        for url, transaction in zip(urls, transactions, strict=True):
            monkeypatch.setenv("NILVARA_STATE_DIRECTORY", str(tmp_path / f"new-{transaction.id}"))
            with pytest.raises(UnresolvedError, match=r"pending \(halted\)"):
                Client([url]).wait_for_outcomes([transaction.id], timeout=3)
            assert fetch_json(url, f"accounts/{devnet.keys[0].address}")["error"]["code"] == "halted"


def test_halt_below_an_unreached_checkpoint_ends_on_the_side_of_the_checkpoint(tmp_path: Path) -> None:
    with ExitStack() as stack:
        devnet = stack.enter_context(run_devnet(tmp_path, 1, *SHORT_EPOCH_OPTIONS))
        shutil.copytree(devnet.directory, tmp_path / "rival/devnet", ignore=shutil.ignore_patterns("nodes", "devnet.*"))
        rival = stack.enter_context(run_devnet(tmp_path / "rival", 1, *SHORT_EPOCH_OPTIONS))
        node = Node(stack, devnet.directory / "observer", BINARY)

        def start_node(peer_address: str) -> None:
            node.settings |= {"hash_rate": 0, "network.bootstrap_addresses": [peer_address]}
            node.start()

        start_node(devnet.nodes[0]["peer_address"])
        wait_until(lambda: is_ready(node.url))
        node.stop()
        height = fetch_json(devnet.urls[0], "status")["tip_height"] // 20 * 20 + 20
        wait_until(lambda: fetch_json(devnet.urls[0], "status")["final_height"] >= height, 300)
        node.settings["consensus.checkpoint"] = fetch_json(devnet.urls[0], f"blocks/{height}")["hash"]

        stop_process(devnet.nodes[0]["pid"])
        start_node(rival.nodes[0]["peer_address"])
        wait_until(lambda: poll_json(node.url, "status").get("withheld_reason") == "halted")
        node.stop()
        stop_process(rival.nodes[0]["pid"])
        start_process(stack, devnet.nodes[0]["command"])
        for _ in range(2):
            start_node(devnet.nodes[0]["peer_address"])
            wait_until(lambda: is_ready(node.url))
            node.stop()


def test_node_reports_a_second_process_with_its_key(tmp_path: Path) -> None:
    with run_devnet(tmp_path) as devnet, ExitStack() as stack:
        url, config_file = devnet.urls[0], tmp_path / "duplicate.toml"
        assert not fetch_json(url, "consensus")["signing"]["is_key_duplicated"]
        config_file.write_text(
            f"""
            genesis_file = "devnet/genesis.json"
            key_file = "devnet/nodes/0/node.key"
            data_directory = "duplicate"
            hash_rate = 1000
            api.listen_address = "127.0.0.1:0"
            network.listen_address = "127.0.0.1:0"
            network.bootstrap_addresses = ["{devnet.nodes[1]["peer_address"]}"]
            """
        )
        start_process(stack, [BINARY, "node", "--config", str(config_file)])
        wait_until(lambda: fetch_json(url, "consensus")["signing"]["is_key_duplicated"])
        assert "\nnilvara_key_duplicated 1" in urllib3.request("GET", f"{url}/metrics").data.decode()
