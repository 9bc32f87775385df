"""Answers of nodes that are cut off, halted or behind a rate limit, against scripted nodes."""

import itertools
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any

import pytest

from devnet import wait_until
from generate_vectors import KEY
from nilvara import Client, Genesis, RequestError, UnresolvedError, Wallet
from nilvara._batch import HOLD_TAG, Payment, compute_content_hash, encode_instruction
from nilvara._http import NETWORK_ID_HEADER
from nilvara._long_lived import check_open_payment
from servers import Request, run_server
from test_payment_rules import OTHER_ID, TRANSFER, ScriptedNode


@pytest.fixture
def nodes(genesis: Genesis) -> Iterator[list[ScriptedNode]]:
    """The first has a hold open. On the second, a transfer has since paid its key."""
    nodes, operation = [ScriptedNode(genesis), ScriptedNode(genesis)], TRANSFER.to_operation(genesis)
    nodes[0].record_outcome("queued", None, compute_content_hash(encode_instruction(HOLD_TAG + operation[1:], 0)))
    nodes[1].head["checked_height"] = 110
    nodes[1].record_outcome("final", None, compute_content_hash(operation))
    with ExitStack() as stack:
        for node in nodes:
            node.url = stack.enter_context(run_server(node.handle_request))
        yield nodes


@pytest.mark.parametrize("withheld_reason", [None, "insufficient_signers"])
def test_outdated_hold_is_neither_locked_nor_a_conflict(nodes: list[ScriptedNode], withheld_reason: str | None) -> None:
    cut_off, healthy = nodes
    cut_off.head["withheld_reason"] = withheld_reason
    with pytest.raises(UnresolvedError, match="no new block"):
        Wallet(Client(cut_off.url, cut_off.genesis), KEY).create_hold(TRANSFER, 60, idempotency_key="a", timeout=0.5)
    assert cut_off.send_transfer(healthy.url).id == OTHER_ID


@pytest.mark.parametrize("withheld_reason", [None, "insufficient_signers"])
def test_get_payment_needs_a_new_final_block(
    nodes: list[ScriptedNode], withheld_reason: str | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    node, client = nodes[0], Client(nodes[0].url, nodes[0].genesis)
    node.view, node.head["withheld_reason"] = {"status": "not_found"}, withheld_reason
    with monkeypatch.context() as patch, pytest.raises(RequestError, match="may lack a later outcome"):
        patch.setattr("nilvara._freshness.CONFIRMATION_TIMEOUT_BLOCK_COUNT", 0)
        patch.setattr("nilvara._freshness.MIN_CONFIRMATION_TIMEOUT", 0.5)
        client.get_payment(KEY.address, "a")
    node.head["withheld_reason"], node.is_advancing = None, True
    assert client.get_payment(KEY.address, "a").status == "not_found"


def test_halt_of_a_slow_node_withholds_outcomes_until_that_node_has_recovered(
    nodes: list[ScriptedNode], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("nilvara._nodes.FIRST_PROBE_TIMEOUT", 60)
    node, status = nodes[1], {"withheld_reason": "halted", "conflict_height": 1}

    def answer_late(request: Request) -> None:
        time.sleep(1.2)
        request.send_json({"network_id": node.genesis.network_id.hex(), "final_height": 1} | status)

    def send_transfer() -> Any:
        with suppress(UnresolvedError):
            return wallet.send_transfer(TRANSFER, idempotency_key="a")

    with run_server(answer_late) as url:
        wallet = Wallet(Client([url, node.url], node.genesis), KEY)
        for _ in range(2):
            with pytest.raises(UnresolvedError, match="halted"):
                wallet.send_transfer(TRANSFER, idempotency_key="a")
            wallet._pool.current_node = wallet._pool.nodes[1]
        status = {"withheld_reason": None}
        wait_until(lambda: setattr(wallet._pool, "current_node", wallet._pool.nodes[1]) or send_transfer())


def test_halt_of_a_later_node_withholds_outcomes(nodes: list[ScriptedNode], monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("nilvara._nodes.FIRST_PROBE_TIMEOUT", 60)
    status = {"network_id": nodes[1].genesis.network_id.hex(), "withheld_reason": "halted", "conflict_height": 1}
    with run_server(lambda request: request.send_json(status)) as url, pytest.raises(UnresolvedError, match="halted"):
        nodes[1].send_transfer(url)


def test_from_height_is_not_advised_while_another_node_may_have_the_history(nodes: list[ScriptedNode]) -> None:
    nodes[0].view = {"status": "unknown", "reason": "history_unavailable"}
    with run_server(lambda request: request.send_content(b"", 500)) as url, pytest.raises(RequestError) as failure:
        Client([nodes[0].url, url], nodes[0].genesis, failover_timeout=0).get_payment(KEY.address, "a")
    assert failure.value.is_retryable and "from_height" not in str(failure.value)


@pytest.mark.parametrize("http_status", [429, 503])
def test_payment_settles_behind_a_proxy_that_refuses_every_second_request(genesis: Genesis, http_status: int) -> None:
    node, request_counter = ScriptedNode(genesis), itertools.count()
    node.on_batch = lambda batch: node.record_outcome("final", batch)

    def limit_rate(request: Request) -> None:
        if next(request_counter) % 2:
            request.send_content(b"", http_status)
        else:
            request.extra_headers = ((NETWORK_ID_HEADER, genesis.network_id.hex()),)
            node.handle_request(request)

    with run_server(limit_rate) as node.url:
        assert node.send_transfer().is_final


def test_instruction_that_a_change_of_keys_has_voided_is_not_reported_as_queued(nodes: list[ScriptedNode]) -> None:
    node, wallet = nodes[0], Wallet(Client(nodes[0].url, nodes[0].genesis), KEY)
    node.view["reason"], node.is_advancing = "keys_changed", True
    with pytest.raises(UnresolvedError):
        wallet.create_hold(TRANSFER, 60, idempotency_key="a", timeout=1)


def test_deadline_counts_from_the_time_of_the_node_if_the_local_clock_is_ahead(nodes: list[ScriptedNode]) -> None:
    node, ledger_time_ms = nodes[0], round((time.time() - 7_200) * 1000)
    node.view, node.on_batch = {"status": "not_found"}, lambda batch: node.record_outcome("queued", batch)
    node.head |= {"ledger_time_ms": ledger_time_ms, "age_seconds": 2.0}
    Wallet(Client(node.url, node.genesis), KEY).create_hold(TRANSFER, 600, idempotency_key="a")
    assert 600_000 < node.batches[0].payments[0].deadline_ms - ledger_time_ms < 660_000


def test_offer_is_not_refused_for_an_outdated_hold(nodes: list[ScriptedNode]) -> None:
    node, wallet = nodes[0], Wallet(Client(nodes[0].url, nodes[0].genesis), KEY)
    node.head["withheld_reason"] = "insufficient_signers"
    with pytest.raises(RequestError, match="may lack a later outcome"):
        check_open_payment(
            wallet._pool, KEY.account_key, Payment(bytes(16), None, TRANSFER.to_operation(node.genesis)), None
        )
