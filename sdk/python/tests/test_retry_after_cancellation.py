"""The journal entry of a payment that a cancellation has reported as settled."""

import json

import pytest

from devnet import Devnet, create_address, run_command
from nilvara import Account, AlreadyPaidError, AmbiguousRetryError, Transfer, Wallet


@pytest.mark.parametrize("uses_sdk", [False, True])
@pytest.mark.parametrize("next_call", ["retry", "plain", "unsigned"])
def test_retry_reports_the_payment_only_if_no_other_call_awaits_one(
    devnet: Devnet, uses_sdk: bool, next_call: str
) -> None:
    key, transfer = devnet.keys[0], Transfer(create_address(), "USD", 1)
    sender, node = ["--key", devnet.key_files[0]], ["--node", devnet.urls[0]]
    command = ["transfer", *sender, "--to", transfer.recipient, "--amount", 1, "--asset", "USD", "--lane", 403]
    transaction_id = json.loads(run_command(*command, *node, "--timeout", "1ms", "--json", expected_exit_code=3))["id"]
    wallet = Wallet(devnet.client, key, lane=403)
    saved = wallet._journal.find_attempt(transaction_id)
    assert saved and wallet._settle_with_gap_filling([saved[0]], 180, 1, None)[0].is_final
    if uses_sdk:
        assert not Account(devnet.client, key.address).cancel_transaction(transaction_id, key).is_cancelled
    else:
        run_command("cancel", transaction_id, *sender, *node, expected_exit_code=1)

    if next_call == "plain":
        with pytest.raises(AlreadyPaidError):
            wallet.send_transfer(transfer)
    if next_call == "unsigned":
        run_command(*command, "--node", f"{devnet.urls[0]}/missing", expected_exit_code=3)
        if uses_sdk:
            with pytest.raises(AmbiguousRetryError):
                wallet.send_transfer(transfer, is_retry=True)
        else:
            run_command(*command, *node, "--retry", expected_exit_code=4)
    elif uses_sdk:
        assert wallet.send_transfer(transfer, is_retry=True).id == transaction_id
    else:
        assert json.loads(run_command(*command, *node, "--retry", "--json"))["id"] == transaction_id
    assert json.loads(run_command(*command, *node, "--no-wait", "--json"))["id"] != transaction_id
