"""A refusal that depends on the sender's account is no outcome."""

import json
import subprocess
from pathlib import Path
from unittest.mock import patch

import pytest

from devnet import BINARY, Devnet, create_address, run_command
from nilvara import PermanentRefusalError, SecretKey, Transfer, UnresolvedError, Wallet
from nilvara._shared_lane import fetch_lane_head


def test_unfunded_transfer_is_unresolved_and_settles_once_after_the_funding(devnet: Devnet, tmp_path: Path) -> None:
    key_file, recipient = tmp_path / "empty.key", create_address()
    run_command("key", "generate", key_file)
    key, funder = SecretKey.from_file(key_file), Wallet(devnet.client, devnet.keys[0], lane=402)
    with pytest.raises(UnresolvedError, match="native balance is 0") as failure:
        Wallet(devnet.client, key, lane=1).send_transfer(Transfer(create_address(), "USD", 1))
    assert "timeout" not in str(failure.value)

    payment = ["--to", recipient, "--amount", "1", "--asset", "USD"]
    arguments = ["transfer", "--key", str(key_file), *payment, "--json", "--devnet", str(devnet.directory)]
    refused = subprocess.run([BINARY, *arguments], capture_output=True, text=True, check=False)
    assert refused.returncode == 3 and "native balance is 0" in refused.stderr and "timeout" not in refused.stderr
    funder.settle_transactions(funder.sign_transfers([Transfer(key.address, asset, 2) for asset in ("USD", "NIL")], 2))
    status = json.loads(run_command(*arguments, "--retry"))
    assert (status["id"], status["status"]) == (json.loads(refused.stdout)["id"], "final")


def test_refused_transfer_leaves_the_journal_once_it_has_expired(devnet: Devnet, tmp_path: Path) -> None:
    key_file, recipient = tmp_path / "empty.key", create_address()
    run_command("key", "generate", key_file)
    wallet = Wallet(devnet.client, SecretKey.from_file(key_file), lane=1, validity=60)
    expiry_height = fetch_lane_head(devnet.client.pool, wallet.address, 1).final_height
    with patch.object(wallet, "_get_expiry_height", return_value=expiry_height):
        for amount in (1, 2):
            with patch.object(wallet, "_settle_with_gap_filling", side_effect=OSError), pytest.raises(OSError):
                wallet.send_transfer(Transfer(recipient, "USD", amount))

    with pytest.raises(PermanentRefusalError, match="native balance is 0"):
        wallet.send_transfer(Transfer(recipient, "USD", 1), is_retry=True)
    arguments = ["--key", key_file, "--to", recipient, "--asset", "USD", "--devnet", devnet.directory]
    run_command("transfer", *arguments, "--amount", 2, "--retry", expected_exit_code=1)
    # These are new payments, which have not expired.
    for amount in (1, 2):
        run_command("transfer", *arguments, "--amount", amount, expected_exit_code=3)
