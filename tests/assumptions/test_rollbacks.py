"""Signers that return to an earlier state in a way that their file systems do not show."""

import os
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import urllib3
from conflict import ConflictingFinalityError
from processes import start_process, stop_process

from devnet import Devnet, create_address, run_command, run_devnet, wait_until
from nilvara import Client, UnresolvedError
from nilvara.transaction import Transfer, sign_transaction

QUORUM = range(3)


def run_program(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True)


def start_node(stack: ExitStack, devnet: Devnet, index: int) -> None:
    devnet.nodes[index]["pid"] = start_process(stack, devnet.nodes[index]["command"]).pid


def is_ready(url: str) -> bool:
    with suppress(urllib3.exceptions.HTTPError):
        return urllib3.request("GET", f"{url}/v1/ready", retries=False).status == 200
    return False


def spend_first_sequence(devnet: Devnet, timeout: float) -> bool:
    """Returns whether node 0 reports a new payment with the sequence number 0 as final."""
    genesis, url, deadline = devnet.client.genesis, devnet.urls[0], time.monotonic() + timeout
    operation = Transfer(create_address(), "USD", "1").to_operation(genesis)
    transaction = sign_transaction(genesis, devnet.keys[0], 0, 0, 1_000_000, [operation])
    while time.monotonic() < deadline:
        with suppress(urllib3.exceptions.HTTPError, UnresolvedError):
            urllib3.request("POST", f"{url}/v1/transactions", json={"transaction": transaction.encoding.hex()})
            return Client([url], genesis).wait_for_outcomes([transaction.id], timeout=3)[0].is_final
        time.sleep(0.2)
    return False


def pay_and_stop_quorum(devnet: Devnet) -> None:
    assert spend_first_sequence(devnet, 120)
    for index in QUORUM:
        stop_process(devnet.nodes[index]["pid"])
    run_command("fault", "--devnet", devnet.directory, "partition", "0-2", "3")


def check_double_spend(devnet: Devnet) -> None:
    if spend_first_sequence(devnet, 40):
        raise ConflictingFinalityError("a payment and its double spend are both final")


def forget_final_block(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NILVARA_STATE_DIRECTORY", str(devnet.directory / "other-client"))


OLD_MACHINE_MARK = pytest.mark.xfail(
    raises=ConflictingFinalityError, reason="an old machine keeps its own marker, so its disk is trusted"
)


@pytest.mark.parametrize("is_same_client", [True, pytest.param(False, marks=OLD_MACHINE_MARK)])
def test_quorum_on_its_old_machines_finalizes_no_double_spend(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_same_client: bool
) -> None:
    with run_devnet(tmp_path) as devnet, ExitStack() as stack:
        directories = [devnet.directory / f"nodes/{index}" for index in QUORUM]
        for index, directory in enumerate(directories):
            stop_process(devnet.nodes[index]["pid"])
            run_program("cp", "--archive", directory.rename(tmp_path / f"old-{index}"), directory)
            start_node(stack, devnet, index)
            wait_until(lambda index=index: is_ready(devnet.urls[index]))
        pay_and_stop_quorum(devnet)
        if not is_same_client:
            forget_final_block(devnet, monkeypatch)
        for index, directory in enumerate(directories):
            directory.rename(tmp_path / f"new-{index}")
            (tmp_path / f"old-{index}").rename(directory)
            start_node(stack, devnet, index)
        check_double_spend(devnet)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts disk images")
@pytest.mark.xfail(
    raises=ConflictingFinalityError, reason="a volume snapshot includes the marker, so the disk is trusted"
)
def test_quorum_on_volume_snapshots_finalizes_no_double_spend(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    volumes = [(tmp_path / f"{index}.image", tmp_path / f"devnet/nodes/{index}") for index in QUORUM]
    with ExitStack() as mounts:
        for image_file, directory in volumes:
            directory.mkdir(parents=True)
            run_program("mkfs.ext4", "-q", image_file, "512M")
            run_program("mount", "-o", "loop", image_file, directory)
            mounts.callback(run_program, "umount", "--lazy", directory)
        with run_devnet(tmp_path) as devnet, ExitStack() as stack:
            for image_file, directory in volumes:
                run_program("fsfreeze", "--freeze", directory)
                try:
                    run_program("cp", "--sparse=always", image_file, image_file.with_suffix(".snapshot"))
                finally:
                    run_program("fsfreeze", "--unfreeze", directory)
            pay_and_stop_quorum(devnet)
            forget_final_block(devnet, monkeypatch)
            for index, (image_file, directory) in enumerate(volumes):
                run_program("umount", "--lazy", directory)
                run_program("mount", "-o", "loop", image_file.with_suffix(".snapshot"), directory)
                start_node(stack, devnet, index)
            check_double_spend(devnet)
