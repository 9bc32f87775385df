import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

from devnet import Devnet, run_devnet

expect.set_options(timeout=180_000)


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("network")) as devnet:
        yield devnet


@pytest.fixture(autouse=True)
def isolate_payment_journal(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NILVARA_STATE_DIRECTORY", str(tmp_path))


@pytest.fixture
def browser() -> Iterator[Browser]:
    browser_path = shutil.which(os.environ.get("NILVARA_BROWSER", "chromium"))
    assert browser_path, "install chromium, or set NILVARA_BROWSER"
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=browser_path) as browser:
        yield browser


@pytest.fixture
def page(browser: Browser, devnet: Devnet) -> Iterator[Page]:
    """Also fails the test on a script error, a policy violation or a request to another origin."""
    errors, console_lines, urls = [], [], []
    with browser.new_page() as page:
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: console_lines.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(devnet.urls[0])
        expect(page.locator("#state-title")).to_have_text("Finality is advancing")
        yield page
    assert errors == []
    assert [line for line in console_lines if "Content Security Policy" in line] == []
    assert [url for url in urls if not url.startswith(devnet.urls[0])] == []
