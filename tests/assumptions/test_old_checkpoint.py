"""A verifier that has not heard of a recovery."""

import json
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import found_network, is_ready, spend_balance

from devnet import BINARY, create_address, run_command, wait_until


class DiscardedReceiptError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=DiscardedReceiptError, reason="neither file changes with the recovery")
def test_checkpoint_from_before_a_recovery_refuses_the_receipt_of_a_discarded_block(tmp_path: Path) -> None:
    receipt_file, old_file, new_file = (tmp_path / f"{name}.json" for name in ("receipt", "old", "new"))
    with ExitStack() as stack:
        [node] = found_network(stack, tmp_path, [1])
        data_directory, config = node.directory / "data", ["--config", node.config_file]
        node.start()
        wait_until(lambda: is_ready(node.url))
        node.stop()
        shutil.copytree(data_directory, tmp_path / "backup")
        node.start()
        wait_until(lambda: is_ready(node.url))
        run_command(
            "receipt", "get", spend_balance(node, create_address(), 120), "--node", node.url, "--output", receipt_file
        )
        run_command("receipt", "checkpoint", "--node", node.url, "--output", old_file)
        node.stop()
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "backup", data_directory)
        node.start()

        def read_proposal_hash() -> str | None:
            proposal_hash: str | None = json.loads(run_command("recovery", "status", *config, "--json"))[
                "proposal_hash"
            ]
            return proposal_hash

        wait_until(lambda: subprocess.run([BINARY, "recovery", "begin", *config], check=False).returncode == 0)
        wait_until(read_proposal_hash)
        confirmation = ["--confirm-recovery", read_proposal_hash()]
        run_command("recovery", "approve", confirmation[1], *config, "--confirm-lost-signers")
        wait_until(lambda: is_ready(node.url))
        run_command("receipt", "checkpoint", "--node", node.url, "--output", new_file, *confirmation)
    run_command("receipt", "verify", receipt_file, "--checkpoint", new_file, expected_exit_code=1)
    if (
        subprocess.run([BINARY, "receipt", "verify", receipt_file, "--checkpoint", old_file], check=False).returncode
        == 0
    ):
        raise DiscardedReceiptError
