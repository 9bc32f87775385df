"""The dashboard's look-up by idempotency key, its cancellations and exchanges, and its table's layout, in Chromium."""

import json
import re
from pathlib import Path

import pytest
from dashboard_support import create_transaction, submit_filter, submit_query, submit_transaction
from playwright.sync_api import Page, expect

from devnet import Devnet, create_address, create_funded_keys, run_command
from nilvara import Transfer, Wallet
from nilvara._operations import NOOP_TAG
from nilvara.transaction import sign_transaction


def test_key_or_payment_id_finds_exactly_its_payment(page: Page, devnet: Devnet) -> None:
    wallet, recipient = Wallet(devnet.client, devnet.keys[1]), create_address()
    markup_key, hexadecimal_key = "<b>a&b=c+d/#?%41</b>", "ab" * 16
    amounts = {markup_key: "1", hexadecimal_key: "2", "overdraft": 10**17}
    outcomes = wallet.send_transfers({key: Transfer(recipient, "USD", amount) for key, amount in amounts.items()})
    for key, expected_pattern in [
        ("overdraft", r"^rejected The balance was too low"),
        (hexadecimal_key, r"^final .*Amount2\.00 USD.*Risk"),
        (outcomes[markup_key].payment_id, r"^final .*Amount1\.00 USD"),
        ("Overdraft", "^not found .*letter case"),
        ("Miete März", "^invalid .*ASCII"),
        (markup_key, r"^final .*Amount1\.00 USD"),
    ]:
        result = submit_filter(page, wallet.address, key)
        expect(result).to_contain_text(re.compile(expected_pattern))
    page.reload()
    expect(result.locator("bdi")).to_have_text([markup_key, ""])
    expect(submit_filter(page, "", "overdraft")).to_contain_text("Enter the sender's address")
    expect(submit_filter(page, wallet.address, "overdraft", "INV-1")).to_contain_text("either a reference or a key")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: no block has a cancelled reference")
def test_search_for_a_reference_lists_only_its_own_cancellation(page: Page, devnet: Devnet) -> None:
    [key] = create_funded_keys(devnet, 1)
    wallet, genesis = Wallet(devnet.client, key), devnet.client.genesis
    wallet.cancel_payment("another order")
    # The gap at sequence number 0 keeps the transfer pending.
    operation = Transfer(create_address(), "USD", "1", "INV-9").to_operation(genesis)
    submit_transaction(devnet, sign_transaction(genesis, key, 7, 1, 1_000_000, [operation]))
    for sequence, nonce in [(1, 0), (0, None)]:
        submit_transaction(devnet, sign_transaction(genesis, key, 7, sequence, 2**64 - 1, [NOOP_TAG], nonce))
    result = submit_filter(page, key.address, reference="INV-9")
    result.get_by_text("number 1 in lane 7").wait_for()
    assert result.locator("td .badge").count() == 1


def test_search_for_a_reference_lists_the_cancellations_that_it_cannot_exclude(page: Page, devnet: Devnet) -> None:
    [key] = create_funded_keys(devnet, 1)
    wallet, genesis = Wallet(devnet.client, key), devnet.client.genesis
    result = submit_filter(page, key.address, reference="INV-9")
    expect(result).to_contain_text("The final blocks have none")

    # The gap at sequence number 0 keeps the transfer pending.
    operation = Transfer(create_address(), "USD", "1", "INV-9").to_operation(genesis)
    submit_transaction(devnet, sign_transaction(genesis, key, 7, 1, 1_000_000, [operation]))
    for sequence, nonce in [(1, 0), (0, None)]:
        submit_transaction(devnet, sign_transaction(genesis, key, 7, sequence, 2**64 - 1, [NOOP_TAG], nonce))
    expect(result).to_contain_text("may be cancelled")
    wallet.cancel_payment("order-9")
    wallet.send_transfer(Transfer(create_address(), "USD", "1", "INV-10"), idempotency_key="order-10")
    expect(result.locator("td .badge")).to_have_text(["cancelled", "cancelled"])
    expect(result).to_contain_text("number 1 in lane 7")
    expect(result).not_to_contain_text("have none")

    payment_id = wallet.get_payment("order-9").payment_id
    result.get_by_role("link", name=payment_id[:8]).click()
    expect(result).to_contain_text(re.compile(f"^cancelled .*{payment_id}"))
    expect(submit_filter(page, key.address, "order-9").locator(".badge")).to_have_text("cancelled")
    expect(submit_filter(page, key.address, reference="INV-10").locator("td .badge")).to_have_text(["final"])


def test_issued_currency_and_long_reference_fit_into_1280_pixels(page: Page, devnet: Devnet) -> None:
    genesis, key, recipient = devnet.client.genesis, devnet.keys[2], create_address()
    transfers = [
        Transfer(recipient, f"GOLD:{key.address}", "500000", "bar 7"),
        Transfer(recipient, "USD", "1", "W" * 140),
    ]
    operations = [transfer.to_operation(genesis) for transfer in transfers]
    submit_transaction(devnet, sign_transaction(genesis, key, 21, 0, 1_000_000, operations))
    page.set_viewport_size({"width": 1280, "height": 720})
    result = submit_query(page, recipient)
    expect(result.locator("table")).to_contain_text(f"GOLD:{key.address}")
    assert result.locator("div:has(> table)").evaluate("element => element.scrollWidth - element.clientWidth") == 0


def test_link_in_the_table_shows_and_focuses_its_result(page: Page, devnet: Devnet) -> None:
    recipient = create_address()
    for sequence in range(20):
        submit_transaction(devnet, create_transaction(devnet, 22, sequence, "1", recipient))
    page.set_viewport_size({"width": 1280, "height": 400})
    result = submit_query(page, recipient)
    expect(result.locator("td bdi")).to_have_count(20)
    result.locator("td a").last.press("Enter")
    expect(result.get_by_text("The funds moved")).to_be_in_viewport()
    expect(result).to_be_focused()


def test_rejected_exchange_names_the_party_without_funds(page: Page, devnet: Devnet, tmp_path: Path) -> None:
    maker, taker, excessive_amount = devnet.keys[0], devnet.keys[3], str(10**17)
    for party, amounts in [("maker", [excessive_amount, "1"]), ("taker", ["1", excessive_amount])]:
        offer_file, options = tmp_path / f"{party}.json", ["--node", devnet.urls[0], "--json"]
        terms = ["--taker", taker.address, "--pay", amounts[0], "USD", "--receive", amounts[1], "EUR"]
        terms += ["--idempotency-key", f"unfunded-{party}", "--output", offer_file]
        run_command("exchange", "offer", "--key", devnet.key_files[0], *terms, *options)
        acceptance = ["exchange", "accept", offer_file, "--key", devnet.key_files[3], *options]
        transaction_id = json.loads(run_command(*acceptance, expected_exit_code=1))["id"]
        expected_text = f"The {party}'s balance was too low"
        expect(submit_filter(page, maker.address, f"unfunded-{party}")).to_contain_text(expected_text)
        expect(submit_filter(page, transaction_id)).to_contain_text(
            re.compile(f"{expected_text}.*Maker{maker.address}")
        )
