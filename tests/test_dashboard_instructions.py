"""The dashboard's views of queued transfers, holds, trades and partly rejected batches, in Chromium."""

import re

from dashboard_support import submit_filter
from playwright.sync_api import Page, expect

from devnet import Devnet, create_address, create_funded_keys, wait_for_all_nodes, wait_until
from nilvara import Transfer, Wallet

HOUR = 3_600


def create_wallets(devnet: Devnet) -> list[Wallet]:
    return [Wallet(devnet.client, key) for key in create_funded_keys(devnet, 2)]


def expect_search(page: Page, wallets: list[Wallet], reference: str, statuses: list[str], amount: str) -> None:
    """Checks the rows that a search for `reference` lists for each of `wallets`."""
    for wallet in wallets:
        result = submit_filter(page, wallet.address, reference=reference)
        expect(result.locator("td .badge")).to_have_text(statuses)
        expect(result.locator("table")).to_contain_text(amount)


def test_hold_reads_as_locked_and_then_as_its_post_or_void(page: Page, devnet: Devnet) -> None:
    customer, broker = wallets = create_wallets(devnet)
    holds = [
        customer.create_hold(Transfer(broker.address, "USD", amount, key), HOUR, idempotency_key=key)
        for key, amount in [("cash-1", "20"), ("cash-2", "30")]
    ]
    expect_search(page, wallets, "CASH-1", ["queued"], "20.00 USD")
    expect(submit_filter(page, customer.address)).to_contain_text("Held50.00 USD, which leaves 50.00 USD")
    expect(submit_filter(page, broker.address)).to_contain_text(re.compile(r"Open instructions.*Holdin20\.00 USD"))
    for query, key in [(holds[0].id, ""), (customer.address, "cash-1")]:
        expect(submit_filter(page, query, key)).to_contain_text(re.compile(r"^queued .*locked.*Amount20\.00 USD"))
        expect(page.locator("#lookup-result")).not_to_contain_text("after height")

    post = broker.post_hold(customer.address, "cash-1", funds=("USD", "18"))
    wait_for_all_nodes(devnet, broker.void_instruction(customer.address, "cash-2"))
    expect_search(page, wallets, "cash-1", ["final"], "18.00 USD")
    expect_search(page, wallets, "cash-2", ["cancelled"], "30.00 USD")
    expect(submit_filter(page, holds[0].id)).to_contain_text(re.compile(r"^final .*Posted18\.00 USD"))
    expect(submit_filter(page, holds[1].id)).to_contain_text(re.compile("^cancelled .*voided"))
    expect(submit_filter(page, post.id)).to_contain_text(re.compile("^final .*(It has settled|The funds moved)"))
    result = submit_filter(page, customer.address)
    expect(result).to_contain_text("18.00 USD")
    expect(result).not_to_contain_text(re.compile("queued|Open instructions|Held"))
    expect(submit_filter(page, holds[0].payment_id)).to_contain_text("Enter the sender's address")


def test_queued_transfer_reads_as_open_expired_or_cancelled(page: Page, devnet: Devnet) -> None:
    payer, payee = wallets = create_wallets(devnet)
    outcomes = {
        key: payer.queue_transfer(Transfer(payee.address, "USD", "700", key), seconds, idempotency_key=key)
        for key, seconds in [("open", HOUR), ("late", 20)]
    }
    expect_search(page, wallets, "open", ["queued"], "700.00 USD")
    expect_search(page, wallets, "late", ["expired"], "700.00 USD")
    for query, key in [(outcomes["late"].id, ""), (payer.address, "late")]:
        expect(submit_filter(page, query, key)).to_contain_text(re.compile(r"^expired .*deadline has passed.*700\.00"))
    expect(submit_filter(page, payer.address, reference="other")).to_contain_text("The final blocks have none")

    payer.cancel_payment("open")
    expect_search(page, wallets, "open", ["cancelled"], "700.00 USD")
    expect(submit_filter(page, outcomes["open"].id)).to_contain_text(re.compile("^cancelled "))


def test_expired_instruction_reads_as_expired_after_its_key_is_reused(page: Page, devnet: Devnet) -> None:
    payer, payee = create_wallets(devnet)
    unfunded_transfer, small_transfer = (Transfer(payee.address, "USD", amount) for amount in ["700", "1"])
    expired = {
        "transfer": payer.queue_transfer(unfunded_transfer, 20, idempotency_key="transfer"),
        "open": payer.create_hold(small_transfer, 20, idempotency_key="open"),
        "posted": payer.create_hold(small_transfer, 20, idempotency_key="posted"),
    }
    wait_until(lambda: all(devnet.client.get_payment(payer.address, key).status == "expired" for key in expired))

    payer.send_transfers({"transfer": small_transfer})
    open_hold, posted_hold = (
        payer.create_hold(small_transfer, HOUR, idempotency_key=key) for key in ["open", "posted"]
    )
    wait_for_all_nodes(devnet, payee.post_hold(payer.address, "posted", funds=("USD", "1")))
    for outcome in expired.values():
        expect(submit_filter(page, outcome.id)).to_contain_text(re.compile(f"^expired .*{outcome.payment_id}"))
    expect(submit_filter(page, open_hold.id)).to_contain_text(re.compile("^queued .*locked"))
    expect(submit_filter(page, posted_hold.id)).to_contain_text(re.compile(r"^final .*Posted1\.00 USD"))


def test_unfunded_trade_is_open_for_both_parties_until_both_void_it(page: Page, devnet: Devnet) -> None:
    maker, taker = wallets = create_wallets(devnet)
    offer = maker.sign_offer(
        taker.address,
        pay=("USD", "800"),
        receive=("EUR", "900"),
        reference="deal 7",
        idempotency_key="deal-7",
        is_binding=True,
    )
    taker.accept_offer(offer, is_binding=True)
    taker.void_instruction(maker.address, "deal-7")
    expect_search(page, wallets, "deal 7", ["queued"] * 2, "900.00 EUR")
    result = submit_filter(page, taker.address)
    expect(result).to_contain_text(re.compile(r"Open instructions.*Tradein800\.00 USD.*Tradeout900\.00 EUR"))
    expect(result).not_to_contain_text("fee only")
    result.locator("tr", has_text="Void of").locator("a").last.click()
    expect(result).to_contain_text(re.compile("^still open .*both parties"))

    maker.void_instruction(maker.address, "deal-7")
    expect(result).to_contain_text(re.compile("^final .*voided"))
    expect_search(page, wallets, "deal 7", ["cancelled"] * 2, "900.00 EUR")


def test_search_finds_a_rejected_row_of_a_final_batch(page: Page, devnet: Devnet) -> None:
    payer, recipient = create_wallets(devnet)[0], create_address()
    outcomes = payer.send_transfers({key: Transfer(recipient, "USD", key, f"INV-{key}") for key in ["1", "500"]})
    assert outcomes["1"].id == outcomes["500"].id
    expect_search(page, [payer], "INV-500", ["rejected"], "500.00 USD")
    expect_search(page, [payer], "INV-1", ["final"], "1.00 USD")
