"""A search reads all the history that it covers, or fails."""

from itertools import count
from typing import Any
from urllib.parse import parse_qs, urlsplit

import pytest

from devnet import Devnet, create_address, run_command
from nilvara import Client, InvalidInputError, RequestError, Transfer, Wallet
from servers import create_refusal, run_proxy


def send_payment(devnet: Devnet) -> str:
    """Returns the recipient of a payment that is final on node 0."""
    transfer = Transfer(create_address(), "USD", 1, "INV-7")
    Wallet(Client(devnet.urls[0]), devnet.keys[1]).send_transfer(transfer)
    return transfer.recipient


def test_find_denies_nothing_if_the_node_lacks_the_height_of_its_wait(devnet: Devnet) -> None:
    send_payment(devnet)
    accounts: list[Any] = []

    def simulate_failover(path: str, document: Any) -> Any:
        """Only the two account requests of the wait see blocks above the first height."""
        to_heights = parse_qs(urlsplit(path).query).get("to_height")
        if to_heights and int(to_heights[0]) > accounts[0]["height"]:
            return create_refusal("not_found")
        if "balances" not in document:
            return document
        accounts.append(document)
        return document | {"height": document["height"] + 1000} if len(accounts) in (2, 3) else accounts[0]

    with run_proxy(devnet.urls[0], simulate_failover) as url:
        run_command("find", create_address(), "--reference", "INV-7", "--node", url, expected_exit_code=3)
    assert len(accounts) >= 3


def test_from_height_above_the_chain_is_an_error(devnet: Devnet) -> None:
    with pytest.raises(InvalidInputError, match="from_height is 1000000, expected at most"):
        devnet.client.find_transfers(create_address(), "INV-7", from_height=1_000_000)


def test_latest_cursor_needs_a_node_whose_finality_advances(devnet: Devnet) -> None:
    send_payment(devnet)
    freshness = {"final_height": 0, "withheld_reason": "insufficient_signers"}
    with run_proxy(devnet.urls[0], lambda _, document: document | freshness) as url:
        with pytest.raises(RequestError, match="insufficient_signers"):
            Client(url, failover_timeout=0).get_latest_cursor()
        assert not Client([url, *devnet.urls]).get_latest_cursor().startswith("1-")


def test_search_waits_for_a_lagging_archive_node(devnet: Devnet) -> None:
    recipient, request_indexes = send_payment(devnet), count()

    def refuse_history(path: str, document: Any) -> Any:
        return create_refusal("history_unavailable") if "/recent" in path else document

    def delay_history(path: str, document: Any) -> Any:
        return document | {"final_height": 0} if "/recent" in path and next(request_indexes) < 4 else document

    with (
        run_proxy(devnet.urls[0], refuse_history) as pruned_url,
        run_proxy(devnet.urls[0], delay_history) as archive_url,
    ):
        assert len(Client([pruned_url, archive_url]).find_transfers(recipient, "INV-7").events) == 1
        with pytest.raises(RequestError) as refusal:
            Client(pruned_url).find_transfers(recipient, "INV-7")
        assert (refusal.value.code, refusal.value.is_retryable) == ("history_unavailable", False)
