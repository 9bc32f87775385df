import select
import socket
from contextlib import ExitStack
from pathlib import Path
from threading import Event, Thread

from founded_network import Node, fetch_json, found_network, reserve_host

from devnet import wait_until


def start_load_balancer(stack: ExitStack, backends: list[Node]) -> str:
    """Returns the address of a UDP proxy that keeps each source address on one of `backends`.

    The backends' listen addresses pair 0 with 1 and 2 with 3. Other source addresses are assigned in turn.
    """
    host, stop_event = reserve_host(stack), Event()
    listener = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    listener.bind((host, 0))
    pair_indexes = {node.peer_address: index ^ 1 for index, node in enumerate(backends)}

    def forward_datagrams() -> None:
        flows: dict[tuple[str, int], tuple[socket.socket, tuple[str, int]]] = {}
        clients: dict[socket.socket, tuple[str, int]] = {}
        with ExitStack() as socket_stack:
            while not stop_event.is_set():
                for receiver in select.select([listener, *clients], [], [], 0.1)[0]:
                    datagram, source = receiver.recvfrom(65_536)
                    if receiver is not listener:
                        listener.sendto(datagram, clients[receiver])
                        continue
                    if source not in flows:
                        upstream = socket_stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                        upstream.bind((host, 0))
                        index = pair_indexes.get(f"{source[0]}:{source[1]}", len(flows) % len(backends))
                        backend_host, port = backends[index].peer_address.split(":")
                        flows[source], clients[upstream] = (upstream, (backend_host, int(port))), source
                    upstream, destination = flows[source]
                    upstream.sendto(datagram, destination)

    thread = Thread(target=forward_datagrams)
    thread.start()
    stack.callback(thread.join)
    stack.callback(stop_event.set)
    return f"{host}:{listener.getsockname()[1]}"


def test_founders_behind_a_flow_based_load_balancer_reach_finality(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [1] * 4)
        address = start_load_balancer(stack, nodes)
        for node in nodes:
            node.settings["network.bootstrap_addresses"] = [address]
            node.start()
        wait_until(lambda: all(fetch_json(node.url, "status").get("final_height") for node in nodes), 30)
