"""Every signer restores its key's directory and its data from before the upgrade."""

import re
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
import urllib3
from conflict import ConflictingFinalityError

from devnet import BINARY, ROOT_DIRECTORY, wait_until

ARCHIVE = ROOT_DIRECTORY / "crates/nilvara/tests/releases/9b2e6f3.tar.xz"


def start_node(stack: ExitStack, directory: Path, peer_address: str | None) -> tuple[str, str]:
    """Starts an archived node on free ports, and returns the URL of its API and its peer address."""
    config_file, log_file = directory / "node.toml", directory / "test.log"
    config = re.sub(r"(?m)^listen_address = .*", 'listen_address = "127.0.0.1:0"', config_file.read_text())
    config = re.sub(r"(?m)^advertised_address = .*", "", config)
    peers = f'["{peer_address}"]' if peer_address else "[]"
    config_file.write_text(re.sub(r"bootstrap_addresses = \[[^]]*]", f"bootstrap_addresses = {peers}", config))
    with log_file.open("w") as log:
        process = subprocess.Popen([BINARY, "node", "--config", config_file], stderr=log)
    stack.enter_context(process)
    stack.callback(process.kill)
    wait_until(lambda: "miner=" in log_file.read_text())
    fields = dict(re.findall(r"\b(api|peers)=(127\S+)", log_file.read_text()))
    return f"http://{fields['api']}", fields["peers"]


def start_backups(stack: ExitStack, directory: Path) -> str:
    """Starts all four nodes from the archive, and returns the URL of the first."""
    directory.mkdir()
    subprocess.run(["tar", "--extract", "--file", ARCHIVE, "--directory", directory], check=True)
    url, peer_address = start_node(stack, directory / "devnet/nodes/0", None)
    for index in range(1, 4):
        start_node(stack, directory / f"devnet/nodes/{index}", peer_address)
    return url


def get_json(url: str) -> Any:
    return urllib3.request("GET", url).json()


def wait_for_final_hash(url: str, height: int, timeout: float) -> str:
    wait_until(lambda: get_json(f"{url}/v1/status")["final_height"] >= height, timeout)
    return get_json(f"{url}/v1/blocks/{height}")["hash"]


@pytest.mark.xfail(
    raises=ConflictingFinalityError,
    reason="restored backups of every signer look like a moved network that has not upgraded yet",
)
def test_backups_from_before_the_upgrade_finalize_no_second_history(tmp_path: Path) -> None:
    with ExitStack() as stack:
        url = start_backups(stack, tmp_path / "first")
        height = get_json(f"{url}/v1/status")["final_height"] + 16
        first_hash = wait_for_final_hash(url, height, 120)
    with ExitStack() as stack:
        url, second_hash = start_backups(stack, tmp_path / "second"), None
        with suppress(AssertionError):
            second_hash = wait_for_final_hash(url, height, 60)
        if second_hash not in (None, first_hash):
            raise ConflictingFinalityError(f"two blocks are final at height {height}")
