"""The dashboard in Chromium, against a devnet. `NILVARA_BROWSER` names another Chromium-based browser."""

import json
import os
import re
import shutil
import signal
from collections.abc import Iterator
from typing import Any

import pytest
from playwright.sync_api import Locator, Page, expect, sync_playwright

from devnet import LARGE_AMOUNT, Devnet, create_address, run_command

MARKUP = "<img src=x onerror=alert(1)><b>&amp;</b>"

expect.set_options(timeout=180_000)


@pytest.fixture
def page(devnet: Devnet) -> Iterator[Page]:
    """Also fails the test on a script error, a policy violation or a request to another origin."""
    browser_path = shutil.which(os.environ.get("NILVARA_BROWSER", "chromium"))
    assert browser_path, "install chromium, or set NILVARA_BROWSER"
    errors, console_lines, urls = [], [], []
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=browser_path) as browser:
        page = browser.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: console_lines.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(devnet.urls[0])
        expect(page.locator("#state-title")).to_have_text("Finality is advancing")
        yield page
    assert errors == []
    assert [line for line in console_lines if "Content Security Policy" in line] == []
    assert [url for url in urls if not url.startswith(devnet.urls[0])] == []


def submit_query(page: Page, query: str) -> Locator:
    page.get_by_label("Transaction id or account address").fill(query)
    page.get_by_role("button", name="Look up").click()
    return page.locator("#lookup-result")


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

    expect(submit_query(page, recipient)).to_contain_text("90,071,992,547,409.93 USD")
    expect(submit_query(page, recipient[:-1])).to_contain_text("invalid address")
    expect(submit_query(page, "../status")).to_contain_text("Expected a hexadecimal")
    conflicting_id = transaction_id[:-1] + ("1" if transaction_id.endswith("0") else "0")
    expect(submit_query(page, conflicting_id)).to_contain_text("(conflict)")
    assert "USD" not in result.inner_text()

    expect(submit_query(page, transaction_id).locator(".badge")).to_have_text("final")
    os.kill(devnet.nodes[0]["pid"], signal.SIGSTOP)
    try:
        expect(page.locator("#state-title")).to_have_text("The node is unreachable")
        assert "final" not in (page.title() + page.inner_text("body")).lower()
    finally:
        os.kill(devnet.nodes[0]["pid"], signal.SIGCONT)
    expect(result.locator(".badge")).to_have_text("final")


def test_partition_shows_why_finality_is_withheld(page: Page, devnet: Devnet) -> None:
    expect(page.locator("#signers .figure")).to_have_text("100%")
    expect(page.locator("#delay .figure")).to_have_text(re.compile(r"\d\.\d\d s"))
    run_command("fault", "--devnet", devnet.directory, "partition", "0-1", "2-3")
    try:
        expect(page.locator("#state")).to_contain_text("insufficient_signers")
        expect(page.locator("#signers .figure")).to_have_text("50%")
        for url in devnet.urls[2:]:
            miner = page.request.get(f"{url}/v1/consensus").json()["miner"]
            expect(page.locator("#missing-signers")).to_contain_text(miner)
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
