"""A ledger at its capacity, through this SDK and the command line."""

import json
from decimal import Decimal
from pathlib import Path

import pytest

from devnet import create_address, run_command, run_devnet
from nilvara import (
    Account,
    Draft,
    PoolUsage,
    RejectedError,
    SecretKey,
    SigningPolicy,
    Transfer,
    UnresolvedError,
    Wallet,
)
from nilvara._encoding import MAX_U64
from nilvara._operations import NOOP_TAG
from nilvara.transaction import sign_transaction


def test_full_ledger_refuses_new_state_and_existing_accounts_still_pay(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 1, "--account-capacity", 8) as devnet:
        client, key, recipient = devnet.client, devnet.keys[0], devnet.keys[1].address
        wallet, account = Wallet(client, key), Account(client, key.address)
        # Four accounts and the miner exist. These payments leave the sender three prepaid cells.
        wallet.settle_transactions(wallet.sign_transfers(Transfer(create_address(), "USD", 1) for _ in range(3)))
        noops = [
            sign_transaction(client.genesis, key, lane, 0, MAX_U64, [NOOP_TAG]) for lane in [40_000, *range(2, 37)]
        ]
        wallet.settle_transactions(noops[:-1])
        prices = client.get_prices()
        assert (prices.accounts, prices.sender_cells) == (PoolUsage(8, 8, None), PoolUsage(32, 32, None))
        assert prices.balances == PoolUsage(0, 16, Decimal("0.001"))

        with pytest.raises(RejectedError, match="state_full"):
            wallet.send_transfer(Transfer(create_address(), "USD", 1))
        with pytest.raises(UnresolvedError, match="no capacity for the new lane 36"):
            wallet.settle_transactions(noops[-1:])
        assert account.submit_draft(
            account.prepare_transfers([Transfer(recipient, "USD", 1)]).add_signature(key)
        ).is_final
        offer = Wallet(client, devnet.keys[1]).sign_offer(key.address, pay=("USD", 1), receive=("EUR", 1))
        assert wallet.accept_offer(offer).is_final

        node, draft_file = ["--devnet", devnet.directory], tmp_path / "draft.json"
        payment = ["--amount", 1, "--asset", "USD", *node]
        assert "8 of 8; full" in run_command("prices", *node)
        arguments = ["transfer", "--key", devnet.key_files[0], "--json", *payment, "--to"]
        assert json.loads(run_command(*arguments, create_address(), expected_exit_code=1))["reason"] == "state_full"
        run_command(*arguments, recipient)
        run_command("draft", "transfer", "--account", key.address, "--to", recipient, "--output", draft_file, *payment)
        run_command("draft", "sign", draft_file, "--key", devnet.key_files[0])
        run_command("draft", "submit", draft_file, *node)


def test_policy_changes_conflict_while_the_lanes_fill_up(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 1, "--account-capacity", 8) as devnet:
        client, (key, filler, *others) = devnet.client, devnet.keys
        wallet, account, filler_account = (
            Wallet(client, key),
            Account(client, key.address),
            Account(client, filler.address),
        )

        def open_lanes(sender: SecretKey, lanes: range) -> None:
            wallet.settle_transactions(
                sign_transaction(client.genesis, sender, lane, 0, MAX_U64, [NOOP_TAG]) for lane in lanes
            )

        def prepare_change(sender: SecretKey, index: int) -> Draft:
            policy = SigningPolicy(1, [sender.address, others[index].address])
            return Account(client, sender.address).prepare_policy(policy).add_signature(sender)

        # The account keeps 3 NIL and no prepaid cell, so a new lane will cost over half of its funds.
        open_lanes(key, range(1, 6))
        wallet.send_transfer(Transfer(filler.address, "NIL", client.get_balances(key.address)["NIL"] - 3))
        early_change, early_filler_change = prepare_change(key, 0), prepare_change(filler, 0)
        open_lanes(filler, range(1, 35))
        assert client.get_prices().sender_cells == PoolUsage(29, 32, Decimal("2.048"))
        account.submit_draft(prepare_change(key, 1))
        with pytest.raises(RejectedError, match="conflict"):
            account.submit_draft(early_change)

        open_lanes(filler, range(35, 37))
        filler_account.submit_draft(prepare_change(filler, 1))
        with pytest.raises(UnresolvedError, match="no capacity for the new lane 65535"):
            filler_account.submit_draft(early_filler_change)
