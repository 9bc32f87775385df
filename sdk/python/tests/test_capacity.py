"""The `account_capacity` of a genesis limits nothing, through this SDK and the command line."""

from decimal import Decimal
from pathlib import Path

import pytest

from devnet import create_address, run_command, run_devnet
from nilvara import Account, Draft, PoolUsage, RejectedError, SigningPolicy, Transfer, Wallet
from nilvara._encoding import MAX_U64
from nilvara._operations import NOOP_TAG
from nilvara.transaction import sign_transaction

UNLIMITED_CAPACITY = 2**53 - 1


def test_state_grows_beyond_the_capacity_of_the_genesis_at_its_base_price(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 1, "--account-capacity", 8) as devnet:
        client, (key, *others) = devnet.client, devnet.keys
        wallet, account = Wallet(client, key), Account(client, key.address)

        def prepare_change(index: int) -> Draft:
            return account.prepare_policy(SigningPolicy(1, [key.address, others[index].address])).add_signature(
                key, is_offline=True
            )

        early_change = prepare_change(0)
        # Four accounts and the miner exist. These payments leave the sender three prepaid cells.
        wallet.settle_transactions(wallet.sign_transfers(Transfer(create_address(), "USD", 1) for _ in range(10)))
        lanes = range(1, 43)
        wallet.settle_transactions(
            sign_transaction(client.genesis, key, lane, 0, MAX_U64, [NOOP_TAG]) for lane in lanes
        )
        prices = client.get_prices()
        assert prices.accounts == PoolUsage(15, UNLIMITED_CAPACITY, Decimal("0.004"))
        assert prices.sender_cells == PoolUsage(39, UNLIMITED_CAPACITY, Decimal("0.001"))

        node = ["--devnet", devnet.directory]
        assert "15; a new one reserves 0.004" in run_command("prices", *node)
        payment = ["--amount", 1, "--asset", "USD", "--to", create_address()]
        run_command("transfer", "--key", devnet.key_files[0], *payment, *node)
        account.submit_draft(prepare_change(1))
        with pytest.raises(RejectedError, match="conflict"):
            account.submit_draft(early_change)
