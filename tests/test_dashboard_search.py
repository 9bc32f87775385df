"""The dashboard's account of which payments exist, in Chromium."""

import re

import pytest
from dashboard_support import create_transaction, submit_query, submit_transaction
from playwright.sync_api import Locator, Page, Route, expect

from devnet import Devnet, create_address
from nilvara._operations import NOOP_TAG
from nilvara.transaction import Transfer, sign_transaction


def submit_search(page: Page, query: str, reference: str) -> Locator:
    page.get_by_label("Reference").fill(reference)
    return submit_query(page, query)


def test_search_finds_every_spelling_of_a_reference(page: Page, devnet: Devnet) -> None:
    recipient, references = (
        create_address(),
        ["INV-100 ü ", " inv\u2013100\u00a0 u\u0308", '="INV-100 ü"', "INV-1000 ü"],
    )
    for sequence, reference in enumerate(references):
        submit_transaction(devnet, create_transaction(devnet, 11, sequence, "1", recipient, reference))
    expect(submit_query(page, recipient).locator("td bdi")).to_have_count(4)
    expect(submit_search(page, recipient, "INV-100 ü").locator("td bdi")).to_have_count(3)
    expect(submit_search(page, recipient, "INV-2")).to_contain_text("Pending payments are not searched")


def test_search_continues_after_a_page_with_a_match(page: Page, devnet: Devnet) -> None:
    def limit_page_length(route: Route) -> None:
        route.continue_(url=re.sub(r"limit=\d+", "limit=1", route.request.url))

    recipient = create_address()
    for sequence in range(2):
        submit_transaction(devnet, create_transaction(devnet, 12, sequence, "1", recipient))
    page.route("**/recent?*", limit_page_length)
    expect(submit_search(page, recipient, "invoice 7").locator("td bdi")).to_have_count(2)


def test_search_result_includes_each_payment_of_the_balance(page: Page, devnet: Devnet) -> None:
    recipient = create_address()
    # A stopped clock keeps the cached list from expiring.
    page.evaluate("performance.now = () => 0")
    result = submit_search(page, recipient, "invoice 7")
    expect(result).to_contain_text("none")
    submit_transaction(devnet, create_transaction(devnet, 13, 0, "5", recipient))
    expect(result).to_contain_text("5.00 USD")
    assert result.locator("td bdi").count() == 1


def test_cancelled_payment_reads_as_cancelled(page: Page, devnet: Devnet) -> None:
    payment = create_transaction(devnet, 14, 1, "1")
    submit_transaction(devnet, payment)
    for sequence, nonce in [(1, 0), (0, None)]:
        noop = sign_transaction(devnet.client.genesis, devnet.keys[2], 14, sequence, 2**64 - 1, [NOOP_TAG], nonce)
        submit_transaction(devnet, noop)
    expect(submit_query(page, payment.id)).to_contain_text(re.compile("rejected.*It was cancelled"))
    expect(submit_query(page, devnet.keys[2].address).locator("td i").first).to_have_text("A payment was cancelled")


def test_every_transfer_is_shown_and_another_reference_is_named(page: Page, devnet: Devnet) -> None:
    genesis, recipient = devnet.client.genesis, create_address()
    operations = [Transfer(recipient, "USD", "1", f"row {index}").to_operation(genesis) for index in range(256)]
    transaction_id = submit_transaction(devnet, sign_transaction(genesis, devnet.keys[2], 15, 0, 1_000_000, operations))
    expect(submit_query(page, recipient).locator("td bdi")).to_have_count(256)
    result = submit_search(page, transaction_id, "row 220")
    expect(result.locator("bdi")).to_have_count(256)
    assert result.locator(".badge").all_inner_texts() == ["final"]
    expect(submit_search(page, transaction_id, "INV-999")).to_contain_text("no transfer with exactly the reference")


def test_new_payment_keeps_focus_and_scroll_position_and_an_issued_currency_is_marked(
    page: Page, devnet: Devnet
) -> None:
    recipient = create_address()
    submit_transaction(devnet, create_transaction(devnet, 16, 0, "1", recipient))
    page.set_viewport_size({"width": 390, "height": 800})
    result = submit_query(page, recipient)
    link, container = result.locator("td a").last, result.locator("div:has(> table)")
    link.focus()
    container.evaluate("element => { element.scrollLeft = 100; }")
    genesis, key = devnet.client.genesis, devnet.keys[2]
    operation = Transfer(recipient, f"USD:{key.address}", "500000", "receipt").to_operation(genesis)
    submit_transaction(devnet, sign_transaction(genesis, key, 16, 1, 1_000_000, [operation]))
    expect(result.locator("td bdi")).to_have_count(2)
    assert link.evaluate("element => element === document.activeElement")
    assert container.evaluate("element => element.scrollLeft") == 100
    assert "500,000.000000 privately issued USD:nv1" in container.inner_text()


@pytest.mark.parametrize(("status", "code"), [(410, "history_unavailable"), (503, "syncing")])
def test_node_without_old_blocks_shows_the_payments_that_it_has(
    page: Page, devnet: Devnet, status: int, code: str
) -> None:
    def refuse_older_pages(route: Route) -> None:
        if "before=" in route.request.url:
            route.fulfill(status=status, json={"error": {"code": code, "message": "no old blocks"}})
        else:
            route.fulfill(json=route.fetch().json() | {"has_more": True})

    recipient = create_address()
    transaction_id = submit_transaction(devnet, create_transaction(devnet, status, 0, "5", recipient))
    devnet.client.wait_for_outcomes([transaction_id])
    page.route("**/recent?*", refuse_older_pages)
    result = submit_query(page, recipient)
    expect(result).to_contain_text("no old blocks")
    assert result.locator("td bdi").count() == 1
    page.unroute_all(behavior="ignoreErrors")


def test_search_on_a_successor_names_the_replaced_network(page: Page, devnet: Devnet) -> None:
    def rename_network(route: Route) -> None:
        network = route.fetch().json()
        network["genesis"]["name"] += f" after {'0' * 64}"
        route.fulfill(json=network)

    page.route("**/v1/network", rename_network)
    page.reload()
    result = submit_search(page, create_address(), "INV-7")
    expect(result).to_contain_text("replaced network")
    expect(result).not_to_contain_text("have none")
    page.unroute_all(behavior="ignoreErrors")
