"""A signer whose only sync source crashes after proving a height of the next epoch, and before sending its blocks."""

import select
import socket
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import Node, fetch_json, found_network

from devnet import BINARY, wait_until

# A replay fetches the proofs of two ranges ahead of their blocks. A range ends after 128 heights, or with its epoch.
EPOCH_LENGTH = 112
MAX_SETUP_COUNT = 6


def fetch_height(node: Node, field: str) -> int:
    return fetch_json(node.url, "status").get(field, 0)


def kill_nodes(nodes: list[Node]) -> None:
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()


def relay_until_height(relay: socket.socket, source: Node, receiver: Node, height: int) -> None:
    """Forwards up to 200 datagrams per second from `source`, and the replies, until `receiver` has `height`."""
    host, port = source.peer_address.split(":")
    source_address, receiver_address = (host, int(port)), None
    deadline = time.monotonic() + 300
    while fetch_height(receiver, "tip_height") < height:
        assert time.monotonic() < deadline, f"the replay did not reach height {height}"
        poll_time = time.monotonic() + 0.1
        while time.monotonic() < poll_time and select.select([relay], [], [], 0.1)[0]:
            datagram, sender_address = relay.recvfrom(65536)
            if sender_address == source_address:
                relay.sendto(datagram, receiver_address)
                time.sleep(0.005)
            else:
                receiver_address = sender_address
                relay.sendto(datagram, source_address)


def interrupt_replay(stack: ExitStack, directory: Path) -> tuple[Node, list[Node], int] | None:
    """Returns the running signer whose replay was interrupted, the crashed signers, and the proven height.

    Returns None if scheduling delays have moved a crash out of the interval that the scenario requires.
    """
    lagging, *signers = found_network(stack, directory, [1] * 4, "--parameter", f"epoch_length={EPOCH_LENGTH}")
    # Without weight, the source needs no further votes to finalize the last committed blocks.
    source = Node(stack, directory / "source", BINARY)
    source.settings["hash_rate"] = 0
    # These two cannot discover each other, so that they connect only through the relay.
    for node in lagging, source:
        del node.settings["network.advertised_address"]
    for node in *signers, lagging, source:
        node.settings["network.bootstrap_addresses"] = [peer.peer_address for peer in signers if peer is not node]
        node.start()
    wait_until(lambda: fetch_height(lagging, "final_height") > 0)
    replay_height = fetch_height(lagging, "tip_height") + 10
    kill_nodes([lagging])

    wait_until(lambda: fetch_height(source, "tip_height") >= EPOCH_LENGTH + 3, 600)
    signer_height = max(fetch_height(node, "final_height") for node in signers)
    kill_nodes(signers)
    deadline = time.monotonic() + 15
    wait_until(lambda: fetch_height(source, "final_height") > EPOCH_LENGTH or time.monotonic() > deadline)
    if not max(signer_height, replay_height) <= EPOCH_LENGTH < fetch_height(source, "final_height"):
        return None

    relay = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    relay.bind(("127.0.0.1", 0))
    lagging.settings["network.bootstrap_addresses"].append(f"127.0.0.1:{relay.getsockname()[1]}")
    lagging.start()
    relay_until_height(relay, source, lagging, replay_height)
    proven_height = fetch_height(source, "final_height")
    kill_nodes([source])
    # The link times out, and the engine drops a deferred certificate after 4 delay bounds.
    time.sleep(15)
    return (lagging, signers, proven_height) if fetch_height(lagging, "tip_height") < EPOCH_LENGTH else None


def test_finality_resumes_without_the_sync_source(tmp_path_factory: pytest.TempPathFactory) -> None:
    with ExitStack() as stack:
        for _ in range(MAX_SETUP_COUNT):
            if setup := interrupt_replay(stack, tmp_path_factory.mktemp("network")):
                break
            stack.close()
        else:
            pytest.fail(f"none of {MAX_SETUP_COUNT} setups interrupted a replay across the epoch boundary")
        lagging, signers, proven_height = setup
        # Every quorum of these three includes `lagging`.
        quorum = [lagging, *signers[:2]]
        for node in signers[:2]:
            node.start()
        wait_until(lambda: min(fetch_height(node, "final_height") for node in quorum) > proven_height + 5, 90)
