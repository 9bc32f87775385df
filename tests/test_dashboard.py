"""The dashboard in Chromium, against a devnet. `NILVARA_BROWSER` names another Chromium-based browser."""

import json
import os
import re
import signal
from base64 import b64encode
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from typing import Any

import urllib3
from dashboard_support import create_transaction, submit_query, submit_transaction
from playwright.sync_api import Browser, Page, expect

from devnet import LARGE_AMOUNT, Devnet, create_address, run_command
from nilvara import Transfer, Wallet

MARKUP = "<img src=x onerror=alert(1)><b>&amp;</b>"


def send_transfer(devnet: Devnet, recipient: str, *options: str) -> str:
    arguments = ["--node", devnet.urls[0], "--key", devnet.key_files[0], "--to", recipient, "--asset", "USD"]
    return json.loads(run_command("transfer", *arguments, "--no-wait", "--json", *options))["id"]


def test_lookups_show_exact_amounts_and_literal_text_and_vanish_with_the_node(page: Page, devnet: Devnet) -> None:
    recipient = create_address()
    transaction_id = send_transfer(devnet, recipient, "--amount", LARGE_AMOUNT, "--reference", MARKUP + "\u202e")
    result = submit_query(page, f" {transaction_id} ")
    expect(result.locator(".badge")).to_have_text("final")
    expect(result).to_contain_text("90,071,992,547,409.93 USD")
    expect(result.locator("bdi")).to_have_text(MARKUP + "\\u{202e}")
    assert result.locator("img, b").count() == 0

    expect(submit_query(page, transaction_id).locator(".badge")).to_have_text("final")
    os.kill(devnet.nodes[0]["pid"], signal.SIGSTOP)
    try:
        expect(page.locator("#state-title")).to_have_text("The node is unreachable")
        assert "final" not in (page.title() + page.inner_text("body")).lower()
    finally:
        os.kill(devnet.nodes[0]["pid"], signal.SIGCONT)
    expect(result.locator(".badge")).to_have_text("final")


def test_result_names_its_id_and_vanishes_when_another_is_pasted(page: Page, devnet: Devnet) -> None:
    transaction_id = submit_transaction(devnet, create_transaction(devnet, 1, 0, "1"))
    result = submit_query(page, transaction_id)
    expect(result).to_contain_text("The funds moved")
    shown_text = result.inner_text()
    losing_id = submit_transaction(devnet, create_transaction(devnet, 1, 0, "2"))
    page.get_by_label("Transaction id or account address").fill(losing_id)
    assert (result.inner_text(), transaction_id in shown_text) == ("", True)

    page.keyboard.press("Enter")
    expect(result).to_contain_text("(conflict)")
    assert "USD" not in result.inner_text()
    result.get_by_role("link", name=transaction_id).click()
    expect(result).to_contain_text("1.00 USD")
    page.go_back()
    expect(result).to_contain_text(losing_id)
    page.reload()
    expect(result).to_contain_text(losing_id)


def test_stuck_transfer_names_the_gap_and_the_noop_that_fills_it_moves_no_funds(page: Page, devnet: Devnet) -> None:
    result = submit_query(page, submit_transaction(devnet, create_transaction(devnet, 2, 1, "12.50")))
    expect(result).to_contain_text(re.compile(r"pending.*behind.*number 0 in lane 2.*12\.50 USD.*invoice 7"))
    noop_id = submit_transaction(devnet, create_transaction(devnet, 2, 0, None))
    expect(result).to_contain_text("The funds moved")
    expect(submit_query(page, noop_id)).to_contain_text("final It contains no payment")


def test_batch_shows_each_outcome_the_attempt_that_settled_and_a_cancellation(page: Page, devnet: Devnet) -> None:
    wallet, recipient = Wallet(devnet.client, devnet.keys[1]), create_address()
    transfers = {"funded": Transfer(recipient, "USD", "1"), "unfunded": Transfer(recipient, "USD", 10**17)}
    batch_id = wallet.send_transfers(transfers)["funded"].id
    retry_id = wallet.send_transfer(Transfer(recipient, "USD", "2"), idempotency_key="unfunded").id
    result = submit_query(page, batch_id)
    expect(result.locator(".badge")).to_have_text(["partly final", "final", "rejected"])
    expect(result).to_contain_text(re.compile(f"insufficient_funds.*The payment has settled in {retry_id}"))

    wallet.cancel_payment("withdrawn")
    result = submit_query(page, wallet.get_payment("withdrawn").id)
    expect(result.locator(".badge")).to_have_text("cancelled")
    expect(submit_query(page, wallet.address).locator("tr").nth(1)).to_contain_text(
        re.compile("cancelled.*Cancellation")
    )


def test_account_lists_its_payments_by_page_and_by_reference(page: Page, devnet: Devnet) -> None:
    recipient = create_address()
    for sequence in range(22):
        submit_transaction(
            devnet, create_transaction(devnet, 3, sequence, str(sequence + 1), recipient, f"a&b #{sequence}")
        )
    result = submit_query(page, f'"{recipient[:30]}\u200b {recipient[30:].upper()}".')
    expect(result).to_contain_text(re.compile(r"at height \d+, from \d+ s ago.*253\.00 USD"))
    references = result.locator("td bdi")
    expect(references).to_have_text([f"a&b #{sequence}" for sequence in range(21, 1, -1)])
    result.get_by_role("link", name="Older payments").click()
    expect(references).to_have_text(["a&b #1", "a&b #0"])
    page.get_by_label("Reference").fill("a&b #2")
    page.keyboard.press("Enter")
    expect(result.locator("tr").nth(1)).to_contain_text(re.compile(r"finalin3\.00 USD\d{4}-\d\d-\d\d .* UTC"))
    page.reload()
    expect(references).to_have_text(["a&b #2"])


def test_bad_input_is_explained_and_a_possible_secret_stays_out_of_the_url(page: Page, devnet: Devnet) -> None:
    address, transaction_id = create_address(), submit_transaction(devnet, create_transaction(devnet, 4, 0, "1"))
    expect(submit_query(page, transaction_id)).to_contain_text("The funds moved")
    for query, expected_text in [
        (transaction_id[:-1] + ("1" if transaction_id.endswith("0") else "0"), "has a typing error"),
        (transaction_id[:-2], "110 characters instead of 112"),
        (transaction_id[:-1] + "O", "but this has “o”"),
        (address[:-1], "Part of it is missing"),
        (address[:-1] + ("q" if address.endswith("p") else "p"), "A character of this address is wrong"),
        (f"{address[:8]}…{address[-6:]}", "shortened"),
        ("INV-2027-001", "by its reference"),
        ("../status", "Enter a transaction id"),
        ("5a" * 32, "secret key"),
    ]:
        expect(submit_query(page, query)).to_contain_text(re.compile(f"^invalid .*{expected_text}"))
    assert "5a5a" not in page.url


def test_page_names_its_node_and_works_behind_basic_authentication(browser: Browser, devnet: Devnet) -> None:
    class ProxyHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            response = urllib3.HTTPResponse(b" ", {"WWW-Authenticate": 'Basic realm="nilvara"'}, 401)
            if self.headers["Authorization"] == f"Basic {b64encode(b'clerk:example').decode()}":
                response = urllib3.request("GET", devnet.urls[1] + self.path.removeprefix("/ledger"), retries=False)
            self.send_response_only(response.status)
            for name, value in response.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.data)

    miner = urllib3.request("GET", f"{devnet.urls[1]}/v1/consensus").json()["miner"]
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy, browser.new_page() as page:
        Thread(target=proxy.serve_forever).start()
        try:
            host, address = f"127.0.0.1:{proxy.server_port}", devnet.keys[0].address
            page.goto(f"http://clerk:example@{host}/ledger/")
            expect(page.locator("#node")).to_have_text(f"Node {host} · mining key {miner}")
            expect(submit_query(page, address)).to_contain_text("Final balances")
            assert page.url.endswith(f"/ledger/#query={address}")
        finally:
            proxy.shutdown()


def test_partition_shows_why_finality_is_withheld(page: Page, devnet: Devnet) -> None:
    expect(page.locator("#signers .figure")).to_have_text("100%")
    expect(page.locator("#delay .figure")).to_have_text(re.compile(r"\d\.\d\d s"))
    run_command("fault", "--devnet", devnet.directory, "partition", "0-1", "2-3")
    try:
        expect(page.locator("#state")).to_contain_text("insufficient_signers")
        expect(page.locator("#signers .figure")).to_have_text(re.compile(r"^[45]\d"))
        expect(page.locator("#missing-signers code")).to_have_count(2)
        expect(page.locator("#signers")).to_contain_text("ready to sign once enough signers are reachable")
        expect(page.locator("#vote-rate .figure")).to_have_text("Unknown")
        for url in devnet.urls[2:]:
            miner = page.request.get(f"{url}/v1/consensus").json()["miner"]
            expect(page.locator("#missing-signers")).to_contain_text(miner)
        expect(submit_query(page, devnet.keys[0].address)).to_contain_text("withheld (insufficient_signers)")
        result = submit_query(page, send_transfer(devnet, create_address(), "--amount", "1"))
        expect(result).to_contain_text(re.compile(r"pending.*insufficient_signers"))
    finally:
        run_command("fault", "--devnet", devnet.directory, "heal")
    expect(result.locator(".badge")).to_have_text("final")


def test_rival_duplicated_key_and_halt_of_a_substituted_response(page: Page, devnet: Devnet) -> None:
    def create_block(name: str, vote_count: int, age_seconds: float | None) -> dict[str, Any]:
        is_best = name == "best"
        position = {"height": 7, "hash": name, "is_on_best_chain": is_best, "is_contested": is_best}
        return position | {"vote_count": vote_count, "age_seconds": age_seconds, "vote_risk": None}

    view = page.request.get(f"{devnet.urls[0]}/v1/consensus").json()
    view["signing"] |= {"is_halted": True, "is_key_duplicated": True, "largest_key_share": 0.4}
    view |= {"conflict_height": 5, "blocks": [create_block("best", 2000, 3), create_block("rival", 800, None)]}
    page.route("**/v1/consensus", lambda route: route.fulfill(json=view))
    expect(page.locator("#state-title")).to_have_text("Finality is halted")
    expected_cells = ["7", "best", "", "3.0 s", "2,000", "not established", "contested"]
    expect(page.locator("#best-chain td")).to_have_text(expected_cells)
    expect(page.locator("#rivals td")).to_have_text(["7", "rival", "800", "proposed"])
    expect(page.locator("#warnings .badge")).to_have_text(["key on two nodes", "dominant key"])
