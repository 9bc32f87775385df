"""What the dashboard's tests share."""

import urllib3
from playwright.sync_api import Locator, Page

from devnet import Devnet, create_address
from nilvara._operations import NOOP_TAG
from nilvara.transaction import Transaction, Transfer, sign_transaction


def submit_query(page: Page, query: str) -> Locator:
    page.get_by_label("Transaction id or account address").fill(query)
    page.get_by_role("button", name="Look up").click()
    return page.locator("#lookup-result")


def submit_filter(page: Page, address: str, key: str = "", reference: str = "") -> Locator:
    page.get_by_label("Idempotency key").fill(key)
    page.get_by_label("Reference").fill(reference)
    return submit_query(page, address)


def create_transaction(
    devnet: Devnet, lane: int, sequence: int, amount: str | None, recipient: str = "", reference: str = "invoice 7"
) -> Transaction:
    """Returns a no-op if `amount` is None."""
    genesis, recipient = devnet.client.genesis, recipient or create_address()
    operation = Transfer(recipient, "USD", amount, reference).to_operation(genesis) if amount else NOOP_TAG
    return sign_transaction(genesis, devnet.keys[2], lane, sequence, 1_000_000, [operation])


def submit_transaction(devnet: Devnet, transaction: Transaction) -> str:
    body = {"transaction": transaction.encoding.hex()}
    assert urllib3.request("POST", f"{devnet.urls[0]}/v1/transactions", json=body).status == 200
    return transaction.id
