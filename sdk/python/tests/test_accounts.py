"""Issued currencies, cancellations and signing policies on a devnet, together with the CLI."""

import json
import os
from decimal import Decimal
from pathlib import Path

import pytest

from devnet import Devnet, create_address, run_command, wait_until
from nilvara import (
    Account,
    Client,
    Draft,
    InvalidInputError,
    RejectedError,
    SecretKey,
    SigningPolicy,
    Transfer,
    TrustAnchor,
    UnresolvedError,
    VerificationError,
    Wallet,
    verify_receipt,
)


def create_funded_keys(devnet: Devnet, key_count: int, native_amount: str = "5") -> list[SecretKey]:
    keys, wallet = [SecretKey(os.urandom(32)) for _ in range(key_count)], Wallet(devnet.client, devnet.keys[0], 900)
    transfers = [Transfer(key.address, *funds) for key in keys for funds in [("NIL", native_amount), ("USD", "100")]]
    assert wallet.settle_transactions(wallet.sign_transfers(transfers, 256))[0].is_final
    return keys


def test_issued_currency_is_paid_exchanged_redeemed_and_audited(devnet: Devnet) -> None:
    client = devnet.client
    issuer, holder = (Wallet(client, key) for key in create_funded_keys(devnet, 2))
    name = f"USD:{issuer.address}"
    issues = [
        issuer.send_transfer(Transfer(holder.address, name.lower(), "50.5"), idempotency_key="1") for _ in range(2)
    ]
    assert issues[0].id == issues[1].id
    summary = verify_receipt(client.get_receipt(issues[0].id), TrustAnchor.from_genesis(client.genesis))
    assert [(leg.asset, leg.amount) for leg in summary.transfers] == [(name, Decimal("50.5"))]
    holder.accept_offer(issuer.sign_offer(holder.address, pay=("USD", 20), receive=(name, 20)))
    balances = client.get_balances(holder.address)
    assert (balances["USD"], balances[name]) == (120, Decimal("30.5"))
    audit = client.audit_supply(name)
    assert (audit.issued, audit.redeemed, audit.opening_supply) == (Decimal("50.5"), 20, 0)
    assert audit.state.holders == {holder.address: audit.state.supply}
    assert client.get_supply(name, from_index=1)[:3] == (Decimal("30.5"), 1, {})
    assert client.get_supply(f"USD:{holder.address}").supply == 0


def test_new_account_needs_a_reserve(devnet: Devnet) -> None:
    [key] = create_funded_keys(devnet, 1, native_amount="0.005")
    wallet = Wallet(devnet.client, key)
    outcomes = wallet.settle_transactions(wallet.sign_transfers(Transfer(create_address(), "USD", 1) for _ in range(2)))
    assert [outcome.reason for outcome in outcomes] == [None, "insufficient_reserve"]
    assert Account(devnet.client, key.address).get_reserve() == Decimal("0.004")


def test_cancellation_and_withdrawal_report_which_side_won(devnet: Devnet) -> None:
    client, (key, taker_key) = devnet.client, create_funded_keys(devnet, 2)
    account, wallet, taker = Account(client, key.address), Wallet(client, key), Wallet(client, taker_key)
    paid, _, cancelled = wallet.sign_transfers([Transfer(taker.address, "USD", 1)] * 3)
    wallet.settle_transactions([paid])
    assert not account.cancel_transaction(paid.id, key)
    assert all(account.cancel_transaction(cancelled.id, key) for _ in range(2))
    assert wallet.settle_transactions([cancelled])[0].reason == "conflict"
    with pytest.raises(InvalidInputError, match="sender is not"):
        Account(client, taker.address).cancel_transaction(paid.id, taker_key)

    accepted, withdrawn = (wallet.sign_offer(taker.address, pay=("USD", 10), receive=("NIL", 1)) for _ in range(2))
    taker.accept_offer(accepted)
    assert [account.withdraw_offer(offer, key).is_cancelled for offer in (accepted, withdrawn)] == [False, True]
    with pytest.raises(RejectedError, match="offer_withdrawn"):
        taker.accept_offer(withdrawn)
    assert client.get_balances(key.address)["USD"] == 89


def test_two_of_three_keys_sign_drafts_together_with_the_cli(devnet: Devnet, tmp_path: Path) -> None:
    client, (old_key, taker_key) = devnet.client, create_funded_keys(devnet, 2)
    account, taker = Account(client, old_key.address), Wallet(client, taker_key)
    keys, draft_file, offer_file = devnet.keys[:3], tmp_path / "draft.json", tmp_path / "offer.json"

    def sign_twice(draft: Draft) -> Draft:
        draft_file.write_text(draft.to_json())
        shown = json.loads(run_command("draft", "sign", draft_file, "--key", devnet.key_files[2], "--json"))
        assert (shown["id"], shown["account"]) == (draft.id, account.address)
        return draft.add_signature(keys[0]).merge_signatures(Draft.from_json(draft_file.read_text()))

    account.submit_draft(account.prepare_policy(SigningPolicy(2, [key.signer for key in keys])).add_signature(old_key))
    wait_until(lambda: all(Account(Client(url), account.address).get_policy().threshold == 2 for url in devnet.urls))
    transfer = Transfer(taker.address, "USD", 7)
    with pytest.raises(UnresolvedError, match="signing policy"):
        Wallet(client, old_key).send_transfer(transfer)
    draft = account.prepare_transfers([transfer._replace(reference="INV-1")])
    assert str(draft.fee) == "0.000020" and draft.body.operations[-1].guard
    with pytest.raises(InvalidInputError, match="not in the signing policy"):
        draft.add_signature(old_key)
    with pytest.raises(InvalidInputError, match="needs 2 signatures"):
        account.submit_draft(draft.add_signature(keys[0]))
    with pytest.raises(VerificationError, match="signature is invalid"):
        Draft.from_json(draft.to_json().replace('"USD"', '"JPY"'))
    assert account.submit_draft(sign_twice(draft)).id == draft.id

    offer = sign_twice(account.prepare_offer(taker.address, pay=("USD", 10), receive=("NIL", 1))).to_offer()
    offer_file.write_text(offer.to_json())
    assert json.loads(run_command("exchange", "show", offer_file, "--devnet", devnet.directory, "--json"))[
        "is_authorized"
    ]
    taker.accept_offer(offer)
    counteroffer = taker.sign_offer(account.address, pay=("NIL", 1), receive=("USD", 3))
    account.submit_draft(sign_twice(account.prepare_acceptance(counteroffer)))

    new_key = SecretKey(os.urandom(32), account.address)
    account.submit_draft(sign_twice(account.prepare_policy(SigningPolicy(1, [new_key.signer]))))
    # The journal still holds this payment with the signature of `old_key`.
    Wallet(client, new_key).send_transfer(transfer)
    assert client.get_balances(account.address)["USD"] == 100 - 7 - 10 - 3 - 7
