"""Issued currencies, cancellations and signing policies on a devnet, together with the CLI."""

import json
import os
import time
from decimal import Decimal
from pathlib import Path

import pytest

from devnet import Devnet, create_address, create_funded_keys, run_command, wait_until
from nilvara import (
    Account,
    AlreadyPaidError,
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
    with pytest.raises(UnresolvedError, match="pass the signed transaction"):
        account.cancel_transaction(cancelled.id, key)
    assert all(account.cancel_transaction(cancelled, key) for _ in range(2))
    assert wallet.settle_transactions([cancelled])[0].reason == "conflict"
    with pytest.raises(InvalidInputError, match="sender is not"):
        Account(client, taker.address).cancel_transaction(paid.id, taker_key)

    accepted, withdrawn = (wallet.sign_offer(taker.address, pay=("USD", 10), receive=("NIL", 1)) for _ in range(2))
    taker.accept_offer(accepted)
    assert [account.withdraw_offer(offer, key).is_cancelled for offer in (accepted, withdrawn)] == [False, True]
    with pytest.raises(RejectedError, match="cancelled"):
        taker.accept_offer(withdrawn)
    assert [client.wait_for_offer(offer).status for offer in (accepted, withdrawn)] == ["final", "cancelled"]
    with pytest.raises(InvalidInputError, match="is a batch"):
        account.cancel_transaction(accepted.compute_transaction_id(), key)
    assert client.get_balances(key.address)["USD"] == 89


def test_two_of_three_keys_sign_drafts_together_with_the_cli(devnet: Devnet, tmp_path: Path) -> None:
    client, (old_key, taker_key) = devnet.client, create_funded_keys(devnet, 2)
    account, taker = Account(client, old_key.address, retention_key=taker_key), Wallet(client, taker_key)
    keys, draft_file, offer_file = devnet.keys[:3], tmp_path / "draft.json", tmp_path / "offer.json"

    options = ["--key", devnet.key_files[2], "--devnet", devnet.directory, "--json"]

    def sign_twice(draft: Draft) -> Draft:
        draft_file.write_text(draft.to_json())
        shown = json.loads(run_command("draft", "sign", draft_file, *options))
        assert (shown["id"], shown["account"]) == (draft.id, account.address)
        return draft.add_signature(keys[0], client).merge_signatures(Draft.from_json(draft_file.read_text()))

    account.submit_draft(
        account.prepare_policy(SigningPolicy(2, [key.signer for key in keys])).add_signature(old_key, client)
    )
    wait_until(lambda: all(Account(Client(url), account.address).get_policy().threshold == 2 for url in devnet.urls))
    transfer = Transfer(taker.address, "USD", 7)
    with pytest.raises(UnresolvedError, match="signing policy"):
        Wallet(client, old_key).send_transfer(transfer)
    draft = account.prepare_transfers([transfer._replace(reference="INV-1")])
    assert str(draft.fee) == "0.000020"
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
    # The nodes have refused this payment with the signature of `old_key`.
    Wallet(client, new_key).send_transfer(transfer, is_retry=True)
    assert client.get_balances(account.address)["USD"] == 100 - 7 - 10 - 3 - 7


def test_offers_with_one_key_settle_once(devnet: Devnet) -> None:
    maker, taker = (Wallet(devnet.client, key) for key in create_funded_keys(devnet, 2))
    terms = {"pay": ("USD", 10), "receive": ("NIL", 1), "idempotency_key": "deal-7"}
    offers = [maker.sign_offer(taker.address, **terms) for _ in range(2)]
    taker.accept_offer(offers[1])
    with pytest.raises(RejectedError, match="duplicate"):
        taker.accept_offer(offers[0])
    with pytest.raises(AlreadyPaidError):
        maker.sign_offer(taker.address, **terms)
    assert devnet.client.get_balances(maker.address)["USD"] == 90


def test_drafts_with_one_key_settle_once_and_each_signer_checks_that(devnet: Devnet) -> None:
    client, [key], transfer = devnet.client, create_funded_keys(devnet, 1), Transfer(create_address(), "USD", 1)
    with pytest.raises(InvalidInputError, match="retention_key"):
        Account(client, key.address).prepare_transfers([transfer], idempotency_key="1")
    account = Account(client, key.address, retention_key=devnet.keys[0])
    first, second = (
        Draft.from_json(account.prepare_transfers([transfer], idempotency_key="1").to_json()) for _ in "12"
    )
    with pytest.raises(InvalidInputError, match="look its payment id up"):
        first.add_signature(key)
    signed_drafts = [draft.add_signature(key, client) for draft in (first, second)]
    assert [account.submit_draft(draft).id for draft in signed_drafts] == [first.id] * 2
    with pytest.raises(AlreadyPaidError):
        second.add_signature(key, client)
    cancellation = account.prepare_payment_cancellation("2")
    with pytest.raises(AlreadyPaidError):
        Draft.from_json(cancellation.to_json().replace(cancellation.payment_id, first.payment_id)).add_signature(
            key, client
        )
    assert account.submit_draft(cancellation.add_signature(key, client)).status == "cancelled"
    with pytest.raises(RejectedError, match="cancelled"):
        account.prepare_transfers([transfer], idempotency_key="2")
    assert client.get_balances(transfer.recipient)["USD"] == 1


def test_one_of_two_policy_changes_from_one_state_settles(devnet: Devnet) -> None:
    [key] = create_funded_keys(devnet, 1)
    account = Account(devnet.client, key.address)
    policies = [SigningPolicy(1, [key.address, create_address()]) for _ in range(2)]
    drafts = [account.prepare_policy(policy).add_signature(key, devnet.client) for policy in policies]
    account.submit_draft(drafts[0])
    with pytest.raises(RejectedError, match="conflict"):
        account.submit_draft(drafts[1])


def test_mistyped_id_cancels_no_other_transaction(devnet: Devnet) -> None:
    key = devnet.keys[1]
    wallet = Wallet(devnet.client, key, 145)
    transactions = wallet.sign_transfers([Transfer(create_address(), "USD", 1)] * 2)
    with pytest.raises(UnresolvedError, match="mistyped"):
        Account(devnet.client, key.address).cancel_transaction(
            transactions[1].id[:32] + "00" + transactions[1].id[34:], key
        )
    assert all(outcome.is_final for outcome in wallet.settle_transactions(transactions))


def test_a_plain_policy_change_has_a_deadline_and_fails_after_a_keyed_one(devnet: Devnet) -> None:
    [key] = create_funded_keys(devnet, 1)
    account, policy = Account(devnet.client, key.address), SigningPolicy(1, [key.address, create_address()])
    draft = account.prepare_policy(policy, validity=3600)
    with pytest.raises(InvalidInputError, match="client is None"):
        draft.add_signature(key)
    draft.add_signature(key, devnet.client)
    assert draft.deadline and abs(draft.deadline.timestamp() - time.time() - 3600) < 600
    Wallet(devnet.client, key).set_policy(SigningPolicy(1, [key.address]), idempotency_key="1")
    with pytest.raises(RejectedError, match="keys_changed"):
        account.submit_draft(draft)
