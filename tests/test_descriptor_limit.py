"""A node under a low hard limit on open files."""

import json
import os
import resource
import socket
import subprocess
from contextlib import ExitStack, suppress
from http.client import HTTPConnection
from pathlib import Path

import urllib3
from processes import start_process, stop_process

from devnet import run_devnet, wait_until

SOCKET_COUNT = 1500


def is_listening(address: tuple[str, int]) -> bool:
    with socket.socket() as client_socket:
        return client_socket.connect_ex(address) == 0


def test_node_survives_more_api_connections_than_descriptors_or_refuses_to_start(tmp_path: Path) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * SOCKET_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    with run_devnet(tmp_path) as devnet, ExitStack() as stack:
        node, url = devnet.nodes[3], urllib3.util.parse_url(devnet.urls[3])
        stop_process(node["pid"])
        refusal = subprocess.run(
            ["prlimit", "--nofile=256", *node["command"]], capture_output=True, text=True, timeout=180
        )
        assert refusal.returncode != 0 and "the limit on open files" in refusal.stderr

        process = start_process(stack, ["prlimit", "--nofile=1024", *node["command"]])
        address = (url.host, url.port)
        wait_until(lambda: is_listening(address))
        observer = HTTPConnection(*address, timeout=180)

        def get_final_height() -> int:
            observer.request("GET", "/v1/status")
            return json.load(observer.getresponse())["final_height"]

        wait_until(get_final_height)
        for index in range(SOCKET_COUNT):
            # Each source address is a separate client. A waiting request keeps its connection open.
            client_socket = socket.create_connection(
                address, timeout=180, source_address=(f"127.0.0.{2 + index % 8}", 0)
            )
            with suppress(ConnectionError):
                stack.enter_context(client_socket).sendall(
                    b"GET /v1/transactions/" + b"0" * 112 + b"?wait=120s HTTP/1.1\r\n\r\n"
                )
        # The node creates a file at each epoch boundary.
        expected_height = get_final_height() + devnet.client.genesis.document["parameters"]["epoch_length"] + 1
        wait_until(lambda: get_final_height() >= expected_height)
        assert len(os.listdir(f"/proc/{process.pid}/fd")) < 768
