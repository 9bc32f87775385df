"""A node that replays the history keeps the chain states that receipts need."""

from contextlib import ExitStack
from pathlib import Path

from founded_network import Node, fetch_json, found_network

from devnet import BINARY, wait_until


def test_replaying_joiner_serves_the_chain_state_of_every_epoch(tmp_path: Path) -> None:
    options = [f"--parameter={value}" for value in ("epoch_length=8", "snapshot_interval=8", "initial_vote_work=32")]
    with ExitStack() as stack:
        (founder,) = found_network(stack, tmp_path, [1], *options)
        joiner = Node(stack, tmp_path / "joiner", BINARY)
        joiner.settings |= {
            "hash_rate": 0,
            "storage.replay_history": True,
            "network.bootstrap_addresses": [founder.peer_address],
        }
        founder.start()
        wait_until(lambda: fetch_json(founder.url, "status").get("final_height", 0) > 48)
        joiner.start()
        wait_until(lambda: fetch_json(joiner.url, "status").get("final_height", 0) > 48)
        wait_until(lambda: all("proof" in fetch_json(joiner.url, f"epochs/{epoch}/state") for epoch in range(1, 6)))
