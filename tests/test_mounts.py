"""A single founder on a container's layer, ramfs, a full disk and after a power loss, and a mounted output file."""

import os
import select
import shutil
import socket
import subprocess
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
import urllib3
from founded_network import fetch_json
from processes import start_process
from volumes import mount_file_system, requires_root

from devnet import BINARY, Devnet, run_command, wait_until

pytestmark = requires_root


def found_network(directory: Path) -> str:
    """Writes the files of a node into `directory`, and returns the URL of its API."""
    address = run_command("key", "generate", directory / "node.key", "--data-directory", directory / "data").strip()
    (directory / "founders.csv").write_text(f"address,weight\n{address},1\n")
    (directory / "balances.csv").write_text(f"address,asset,amount\n{address},NIL,1\n")
    options = ["--name", "test", "--currency", "USD:2", "--founders", "founders.csv", "--balances", "balances.csv"]
    subprocess.run([BINARY, "genesis", *options], cwd=directory, check=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        api_address = f"127.0.0.1:{listener.getsockname()[1]}"
    (directory / "node.toml").write_text(
        f"""
        genesis_file = "genesis.json"
        key_file = "node.key"
        data_directory = "data"
        hash_rate = 1000
        api.listen_address = "{api_address}"
        network.listen_address = "127.0.0.1:0"
        """
    )
    return f"http://{api_address}"


def fetch_signing(url: str) -> dict[str, Any] | None:
    """Returns `None` until the engine runs."""
    with suppress(urllib3.exceptions.HTTPError):
        signing = urllib3.request("GET", f"{url}/v1/consensus", retries=False).json().get("signing")
        return signing if signing and signing["signer_count"] else None
    return None


def test_mark_of_a_new_key_counts_only_outside_a_container_image(tmp_path: Path) -> None:
    for name in ("image", "upper", "work"):
        (tmp_path / name).mkdir()
    url = found_network(tmp_path / "image")
    for name, is_trusted in (("container", False), ("image", True)):
        with ExitStack() as stack:
            if name == "container":
                options = f"lowerdir={tmp_path}/image,upperdir={tmp_path}/upper,workdir={tmp_path}/work"
                mount_file_system(stack, "overlay", options, tmp_path / name)
            start_process(stack, [BINARY, "node", "--config", str(tmp_path / name / "node.toml")])
            wait_until(lambda: fetch_signing(url))
            signing = fetch_signing(url)
            assert signing and signing["is_disk_trusted"] == is_trusted


def test_data_directory_needs_no_birth_times_and_no_size(tmp_path: Path) -> None:
    with ExitStack() as stack:
        mount_file_system(stack, "ramfs", "defaults", tmp_path / "data")
        url = found_network(tmp_path)
        process = start_process(stack, [BINARY, "node", "--config", str(tmp_path / "node.toml")])
        wait_until(lambda: process.poll() is not None or (fetch_signing(url) or {}).get("is_disk_trusted"))
        assert process.poll() is None


def test_node_that_prunes_for_space_restarts_after_a_full_disk(tmp_path: Path) -> None:
    with ExitStack() as stack:
        mount_file_system(stack, "tmpfs", "size=64m", tmp_path / "data")
        url = found_network(tmp_path)
        # Only a write fails, so the node must mine blocks.
        config = (tmp_path / "node.toml").read_text().replace("hash_rate = 1000", "hash_rate = 524288")
        (tmp_path / "node.toml").write_text(config + "storage.min_free_bytes = 8_000_000")
        process = start_process(stack, [BINARY, "node", "--config", str(tmp_path / "node.toml")])
        wait_until(lambda: fetch_signing(url))
        with (tmp_path / "data/filler").open("wb", buffering=0) as file:

            def has_stopped() -> bool:
                with suppress(OSError):
                    file.write(bytes(64 << 20))
                return not fetch_signing(url)

            wait_until(has_stopped)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(7)
        (tmp_path / "data/filler").unlink()
        wait_until(lambda: process.poll() is not None or fetch_signing(url))
        assert process.poll() is None


def test_node_restarts_after_a_full_disk_although_its_binary_was_deleted(tmp_path: Path) -> None:
    with ExitStack() as stack:
        mount_file_system(stack, "tmpfs", "size=64m", tmp_path / "data")
        url, binary = found_network(tmp_path), Path(shutil.copy(BINARY, tmp_path))
        process = start_process(stack, [str(binary), "node", "--config", str(tmp_path / "node.toml")])
        wait_until(lambda: fetch_signing(url))
        binary.unlink()
        (tmp_path / "data/filler").write_bytes(bytes(61 << 20))
        wait_until(lambda: not fetch_signing(url))
        # The node checks the free space once more after its API has closed.
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(5)
        (tmp_path / "data/filler").unlink()
        wait_until(lambda: process.poll() is not None or fetch_signing(url))
        assert process.poll() is None


def free_space_during_shutdown(url: str, filler_file: Path) -> bool:
    """Fills the disk until the node stops. Returns whether `filler_file` was deleted before the API had closed."""
    api_address = urlsplit(url).netloc
    with (
        closing(HTTPConnection(api_address, timeout=60)) as blocking_connection,
        closing(HTTPConnection(api_address, timeout=60)) as idle_connection,
    ):
        # A request without its body delays the shutdown by 2 s, whereas an idle connection closes at its start.
        headers = {"Content-Type": "application/json", "Content-Length": "1"}
        blocking_connection.request("POST", "/v1/transactions", headers=headers)
        idle_connection.request("GET", "/v1/status")
        idle_connection.getresponse().read()
        with filler_file.open("wb", buffering=0) as file:

            def is_stopping() -> bool:
                with suppress(OSError):
                    file.write(bytes(64 << 20))
                return bool(select.select([idle_connection.sock], [], [], 0)[0])

            wait_until(is_stopping)
        filler_file.unlink()
        is_blocked = not select.select([blocking_connection.sock], [], [], 0)[0]
        select.select([blocking_connection.sock], [], [], 60)
        return is_blocked


def test_node_restarts_if_space_returns_during_its_shutdown(tmp_path: Path) -> None:
    with ExitStack() as stack:
        mount_file_system(stack, "tmpfs", "size=64m", tmp_path / "data")
        url = found_network(tmp_path)
        process = start_process(stack, [BINARY, "node", "--config", str(tmp_path / "node.toml")])
        wait_until(lambda: fetch_signing(url))
        for _ in range(5):
            is_race_forced = free_space_during_shutdown(url, tmp_path / "data/filler")
            wait_until(lambda: process.poll() is not None or fetch_signing(url))
            assert process.poll() is None
            if is_race_forced:
                return
        pytest.fail("the API closed before the deletion of the filler file in all 5 attempts")


def test_start_makes_a_restored_directory_durable(tmp_path: Path) -> None:
    url, image_file = found_network(tmp_path), tmp_path / "disk.image"

    def run_node(stack: ExitStack) -> None:
        process = start_process(stack, [BINARY, "node", "--config", str(tmp_path / "node.toml")])
        wait_until(lambda: process.poll() is not None or fetch_signing(url))
        assert process.poll() is None

    def mount_image(stack: ExitStack, path: Path) -> None:
        subprocess.run(["mount", "-o", "loop", path, tmp_path / "data"], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", tmp_path / "data"], check=True)

    with ExitStack() as stack:
        run_node(stack)
    (tmp_path / "data").rename(tmp_path / "backup")
    (tmp_path / "data").mkdir()
    subprocess.run(["mkfs.ext4", "-q", image_file, "64M"], check=True)
    with ExitStack() as stack:
        mount_image(stack, image_file)
        shutil.copytree(tmp_path / "backup", tmp_path / "data", dirs_exist_ok=True)
        with ExitStack() as node_stack:
            run_node(node_stack)
        # The image has what a power loss would leave.
        shutil.copy(image_file, tmp_path / "crashed.image")
    with ExitStack() as stack:
        mount_image(stack, tmp_path / "crashed.image")
        run_node(stack)


def test_volume_that_is_mounted_under_a_running_node_stays_intact(tmp_path: Path) -> None:
    url, data_directory, volume = found_network(tmp_path), tmp_path / "data", tmp_path / "volume"
    config_file = tmp_path / "node.toml"
    config_file.write_text(config_file.read_text().replace("hash_rate = 1000", "hash_rate = 524288"))
    with ExitStack() as stack:
        process = start_process(stack, [BINARY, "node", "--config", str(config_file)])
        wait_until(lambda: fetch_signing(url) and fetch_json(url, "status")["final_height"] > 0)
        # Any write of the node would add a file to one of these directories.
        for path, _, _ in os.walk(data_directory):
            (volume / Path(path).relative_to(data_directory)).mkdir()
        paths = sorted(volume.rglob("*"))
        subprocess.run(["mount", "--bind", volume, data_directory], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", data_directory], check=True)
        wait_until(lambda: process.poll() is not None)
        assert process.returncode == 1
    assert sorted(volume.rglob("*")) == paths


def test_output_reaches_the_source_of_a_bind_mounted_file(tmp_path: Path, devnet: Devnet) -> None:
    source_file, output_file = tmp_path / "source.csv", tmp_path / "output.csv"
    source_file.touch(mode=0o600)
    output_file.touch()
    with ExitStack() as stack:
        subprocess.run(["mount", "--bind", source_file, output_file], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", output_file], check=True)
        run_command("statement", devnet.keys[0].address, "--output", output_file, "--devnet", devnet.directory)
    assert "opening_balance" in source_file.read_text()
    assert source_file.stat().st_mode & 0o777 == 0o600
    assert sorted(tmp_path.glob("*")) == [output_file, source_file]
