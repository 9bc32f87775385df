"""The client's rules in races that a real network cannot reproduce on demand, against a scripted node."""

import json
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from threading import Event, get_ident
from typing import Any

import pytest

from devnet import wait_until
from generate_vectors import DEADLINE_MS, FEE_PAYER, KEY, build_offer
from nilvara import (
    Client,
    Genesis,
    InvalidInputError,
    PaymentConflictError,
    PermanentRefusalError,
    RejectedError,
    RequestError,
    Transfer,
    UnresolvedError,
    Wallet,
)
from nilvara._batch import CANCEL, CLOSE, WINDOW_HEIGHTS, Batch, compute_content_hash
from nilvara._encoding import Reader
from nilvara.transaction import read_transaction
from servers import Request, create_refusal, run_server
from test_halt import FINAL_VIEW

TRANSFER, OTHER_ID, OTHER_CONTENT_HASH = Transfer(FEE_PAYER.address, "USD", 1), "2" * 112, "3" * 32


class ScriptedNode:
    """Answers every id with `view`. `on_batch` runs for each distinct submitted batch."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis, self.url, self.batches, self.submission_count = genesis, "", list[Batch](), 0
        self.head: dict[str, Any] = {
            "checked_height": 100,
            "ledger_time_ms": 0,
            "operation_fee": "10",
            "withheld_reason": None,
        }
        self.view: dict[str, Any] = {"status": "not_found"}
        self.refusal: dict[str, Any] = {}
        # Whether a block becomes final after each request for the status.
        self.is_advancing = False
        self.relation, self.first_stored_height = "contains", 1
        self.on_batch: Callable[[Batch], object] = lambda _: None

    def record_outcome(self, status: str, batch: Batch | None, content_hash: str | None = None) -> None:
        """Without `batch`, the outcome is that of another caller's attempt."""
        self.head["checked_height"] += 1
        self.view = FINAL_VIEW | {
            "status": status,
            "reason": {"rejected": "insufficient_funds", "expired": "expired"}.get(status),
            "transaction_id": batch.compute_id() if batch else OTHER_ID,
            "content_hash": content_hash or compute_content_hash((batch or self.batches[0]).payments[0].action),
            "position": FINAL_VIEW["position"] | {"height": self.head["checked_height"]},
            "payment_index": 0,
        }

    def handle_request(self, request: Request) -> None:
        if "/payments/lookup" in request.path:
            time.sleep(0.01)
            defaults = dict.fromkeys(["reason", "transaction_id", "content_hash", "position"])
            results = [defaults | self.view | {"payment_id": id} for id in json.loads(request.body)["ids"]]
            request.send_json(self.head | {"results": results})
        elif request.path.startswith("/v1/transactions"):
            reader, results = Reader(request.body), []
            while reader.offset < len(request.body):
                transaction, _ = read_transaction(reader, self.genesis)
                results.append({"id": transaction.id, "status": "pending", "reason": "awaiting_block"} | self.refusal)
                self.submission_count += 1
                if (batch := Batch.from_reader(Reader(transaction.get_body()), self.genesis)) not in self.batches:
                    self.batches.append(batch)
                    self.on_batch(batch)
            request.send_json({"results": results})
        elif request.path.startswith("/v1/status"):
            heights = dict.fromkeys(["final_height", "tip_height"], self.head["checked_height"])
            heights["first_stored_height"] = self.first_stored_height
            request.send_json({"network_id": self.genesis.network_id.hex(), **heights})
            self.head["checked_height"] += self.is_advancing
        elif request.path.startswith("/v1/blocks/"):
            request.send_json({"height": int(request.path.split("/")[3]), "hash": "0" * 64, "proof": "00"})
        elif request.path.startswith("/v1/finality-proofs"):
            request.send_json({"relation": self.relation})
        else:
            request.send_json(create_refusal("not_found"), 404)

    def send_transfer(self, *other_urls: str, **options: Any) -> Any:
        wallet = Wallet(Client([self.url, *other_urls], self.genesis), KEY)
        return wallet.send_transfer(TRANSFER, idempotency_key="order-7", **{"timeout": 30} | options)


@pytest.fixture
def node(genesis: Genesis) -> Iterator[ScriptedNode]:
    node = ScriptedNode(genesis)
    with run_server(node.handle_request) as node.url:
        yield node


@pytest.fixture
def other_node(genesis: Genesis) -> Iterator[ScriptedNode]:
    node = ScriptedNode(genesis)
    with run_server(node.handle_request) as node.url:
        yield node


@pytest.mark.parametrize("status", ["rejected", "expired"])
def test_outcome_of_another_attempt_is_not_reported(node: ScriptedNode, status: str) -> None:
    node.on_batch = lambda batch: node.record_outcome(*((status, None) if len(node.batches) == 1 else ("final", batch)))
    statuses: list[Any] = []
    assert node.send_transfer(on_status=statuses.append).id == node.batches[1].compute_id()
    assert [batch.checked_height for batch in node.batches] == [100, 101]
    assert status not in {entry.status for entry in statuses}


def test_key_that_a_gateway_has_reported_as_rejected_is_not_signed(node: ScriptedNode) -> None:
    content_hash = compute_content_hash(CANCEL)
    node.view = {"status": "pending", "transaction_id": OTHER_ID, "content_hash": content_hash, "is_closed": True}
    with pytest.raises(UnresolvedError):
        node.send_transfer(timeout=0.2)
    node.record_outcome("rejected", None, compute_content_hash(TRANSFER.to_operation(node.genesis)))
    node.view["is_closed"] = node.is_advancing = True
    with pytest.raises(RejectedError, match="insufficient_funds"):
        node.send_transfer()
    assert not node.batches


def test_concurrent_call_with_other_content_is_a_conflict(node: ScriptedNode) -> None:
    node.on_batch = lambda _: node.record_outcome("final", None, OTHER_CONTENT_HASH)
    with pytest.raises(PaymentConflictError, match=OTHER_ID):
        node.send_transfer()


@pytest.mark.parametrize("action", [CANCEL, CLOSE, b"other"])
def test_call_waits_only_for_a_pending_payment_with_other_content(node: ScriptedNode, action: bytes) -> None:
    node.view = {"status": "pending", "transaction_id": OTHER_ID, "content_hash": compute_content_hash(action)}
    node.on_batch = lambda batch: node.record_outcome("final", batch)
    if action in (CANCEL, CLOSE):
        assert node.send_transfer().is_final
    else:
        with pytest.raises(UnresolvedError, match=OTHER_ID):
            node.send_transfer(timeout=0.2)
        assert not node.batches


def test_same_bytes_are_resent_until_their_window_ends(node: ScriptedNode) -> None:
    node.on_batch = lambda batch: len(node.batches) == 2 and node.record_outcome("final", batch)
    with ThreadPoolExecutor() as executor:
        call = executor.submit(node.send_transfer)
        for height in (100, 99, 99 + WINDOW_HEIGHTS):
            node.head["checked_height"], expected_count = height, node.submission_count + 3
            while node.submission_count < expected_count and not call.done():
                time.sleep(0.01)
            assert len(node.batches) == 1
        node.head["checked_height"] = 100 + WINDOW_HEIGHTS
        assert call.result().is_final
    assert node.batches[1].checked_height == 100 + WINDOW_HEIGHTS


@pytest.mark.parametrize("does_transfer_win", [False, True])
def test_deadline_sends_a_close_and_reports_whichever_attempt_wins(node: ScriptedNode, does_transfer_win: bool) -> None:
    def advance_ledger(batch: Batch) -> None:
        if batch.payments[0].action != CLOSE:
            node.head |= {"checked_height": 105, "ledger_time_ms": batch.payments[0].deadline_ms + 1}
        else:
            node.record_outcome(*(("final", node.batches[0]) if does_transfer_win else ("expired", batch)))

    node.on_batch, deadline = advance_ledger, datetime.now(UTC) + timedelta(hours=1)
    if does_transfer_win:
        assert node.send_transfer(deadline=deadline).id == node.batches[0].compute_id()
    else:
        with pytest.raises(RejectedError, match="expired"):
            node.send_transfer(deadline=deadline)
    assert [batch.checked_height for batch in node.batches] == [100, 105]
    with pytest.raises(InvalidInputError, match="time zone"):
        node.send_transfer(deadline=datetime.now())


def test_incomplete_index_signs_nothing(node: ScriptedNode, other_node: ScriptedNode) -> None:
    node.view = {"status": "unknown", "reason": "history_unavailable"}
    with pytest.raises(UnresolvedError, match="from_height"):
        node.send_transfer()
    other_node.record_outcome("final", None, compute_content_hash(TRANSFER.to_operation(node.genesis)))
    assert node.send_transfer(other_node.url).id == OTHER_ID
    assert node.batches == other_node.batches == []


def test_refusal_is_no_outcome(node: ScriptedNode, other_node: ScriptedNode) -> None:
    node.refusal = create_refusal("unfunded_fee", is_retryable=True)
    with pytest.raises(UnresolvedError, match="unfunded_fee"):
        node.send_transfer()
    other_node.on_batch = lambda batch: other_node.record_outcome("final", batch)
    assert node.send_transfer(other_node.url).id == node.batches[1].compute_id()


def test_halt_withdraws_an_outcome_that_waits_for_its_risk(node: ScriptedNode, other_node: ScriptedNode) -> None:
    def halt_node(status: Any) -> None:
        if status.is_final:
            node.view = {"status": "unknown", "reason": "halted"}

    node.on_batch = lambda batch: node.record_outcome("final", batch)
    with pytest.raises(UnresolvedError, match="has halted") as failure:
        node.send_transfer(other_node.url, max_risk=1e-9, on_status=halt_node)
    assert failure.value.statuses[0].status == "pending"


@pytest.mark.parametrize(
    ("relation", "cause"),
    [("behind", "has not reached"), ("conflict", "contradicts"), ("unverifiable", "cannot confirm")],
)
def test_node_that_lacks_the_last_final_block_gets_no_signature(node: ScriptedNode, relation: str, cause: str) -> None:
    node.on_batch = lambda batch: node.record_outcome("final", batch)
    node.send_transfer()
    node.view, node.relation = {"status": "not_found"}, relation
    wallet = Wallet(Client(node.url, node.genesis, failover_timeout=0), KEY)
    with pytest.raises(UnresolvedError, match=f"{cause} block 0+ at height 101"):
        wallet.send_transfer(TRANSFER, idempotency_key="order-7")
    assert len(node.batches) == 1


def test_node_that_has_pruned_the_last_final_block_is_used(node: ScriptedNode) -> None:
    node.on_batch = lambda batch: node.record_outcome("final", batch)
    node.send_transfer()
    node.view, node.relation, node.first_stored_height = {"status": "not_found"}, "unverifiable", 102
    node.head["checked_height"] = 200
    assert node.send_transfer().id == node.batches[1].compute_id()


def test_only_the_last_call_of_a_burst_waits_until_the_last_final_block_is_stored(
    node: ScriptedNode, monkeypatch: pytest.MonkeyPatch
) -> None:
    wallet, events = Wallet(Client(node.url, node.genesis), KEY), defaultdict[int, list[str]](list)
    monkeypatch.setattr(wallet._pool.last_final_block, "advance", lambda *_: events[get_ident()].append("stored"))
    monkeypatch.setattr("nilvara._payment_engine.BUSY_DURATION", 1_000)
    for count, key in enumerate("ab", 1):
        call = wallet.start_transfer(TRANSFER, idempotency_key=key)
        call.add_done_callback(lambda _, key=key: events[get_ident()].append(key))
        wait_until(lambda count=count: len(node.batches) == count)
    node.record_outcome("final", None)
    wait_until(lambda: sum(map(len, events.values())) == 4)
    assert sorted(events.values()) == [["a", "stored"], ["stored", "b"]]


def test_interrupted_call_sends_nothing_more_and_leaves_the_others_running(node: ScriptedNode) -> None:
    def interrupt_call(_: object) -> None:
        raise KeyboardInterrupt

    wallet = Wallet(Client(node.url, node.genesis), KEY)
    other_call = wallet.start_transfer(TRANSFER, idempotency_key="other", timeout=30)
    with pytest.raises(KeyboardInterrupt):
        wallet.send_transfer(TRANSFER, idempotency_key="interrupted", on_status=interrupt_call)
    node.on_batch = lambda batch: batch.checked_height > 100 and node.record_outcome("final", batch)
    node.head["checked_height"] += WINDOW_HEIGHTS
    outcome = other_call.result()
    later_payments = [payment for batch in node.batches if batch.checked_height > 100 for payment in batch.payments]
    assert [payment.id.hex() for payment in later_payments] == [outcome.payment_id]


def test_short_timeout_of_one_call_does_not_end_another(node: ScriptedNode) -> None:
    wallet = Wallet(Client(node.url, node.genesis), KEY)
    calls = [wallet.start_transfer(TRANSFER, idempotency_key=str(timeout), timeout=timeout) for timeout in (30, 0)]
    assert isinstance(calls[1].exception(), UnresolvedError) and not calls[0].done()
    node.record_outcome("final", None)
    assert calls[0].result().is_final


def accept_offer(node: ScriptedNode, timeout: float = 30) -> Any:
    return Wallet(Client(node.url, node.genesis), FEE_PAYER).accept_offer(build_offer(node.genesis), timeout=timeout)


def test_taker_sends_nothing_before_a_look_up_confirms_the_checked_height(node: ScriptedNode) -> None:
    node.head["checked_height"] = build_offer(node.genesis).checked_height - 1
    with pytest.raises(UnresolvedError, match="timeout"):
        accept_offer(node, timeout=0.5)
    node.record_outcome("cancelled", None, compute_content_hash(CANCEL))
    with pytest.raises(RejectedError, match="cancelled"):
        accept_offer(node)
    assert not node.batches


def test_taker_reports_final_only_for_the_transaction_of_the_offer(node: ScriptedNode) -> None:
    node.record_outcome("final", replace(build_offer(node.genesis), nonce=1).to_batch())
    with pytest.raises(RejectedError, match="duplicate"):
        accept_offer(node)
    node.record_outcome("final", build_offer(node.genesis).to_batch())
    assert accept_offer(node).is_final and not node.batches


def test_offer_expires_by_ledger_time(node: ScriptedNode) -> None:
    node.head["ledger_time_ms"], node.is_advancing = DEADLINE_MS, True
    node.on_batch = lambda _: node.head.update(ledger_time_ms=DEADLINE_MS + 1)
    with pytest.raises(PermanentRefusalError, match="expired"):
        accept_offer(node)
    assert len(node.batches) == 1


@pytest.mark.parametrize("is_refused", [False, True])
def test_payment_is_signed_again_with_a_raised_fee(node: ScriptedNode, is_refused: bool) -> None:
    def handle_batch(batch: Batch) -> None:
        node.head["operation_fee"], node.refusal = "30", {}
        if batch.fee == 30 * 1_024:
            node.record_outcome("final", batch)

    if is_refused:
        node.refusal = {"status": "unknown", "error": {"code": "outdated_fee", "message": "", "retryable": False}}
    node.on_batch = handle_batch
    assert node.send_transfer().is_final
    assert [batch.fee for batch in node.batches] == [10 * 1_024, 30 * 1_024]


def test_max_fee_factor_limits_a_payment_but_not_its_cancellation(node: ScriptedNode) -> None:
    wallet = Wallet(Client(node.url, node.genesis, max_fee_factor=3), KEY)
    node.on_batch = lambda batch: node.record_outcome("rejected" if len(node.batches) == 1 else "cancelled", batch)
    with pytest.raises(RejectedError):
        wallet.send_transfer(TRANSFER, idempotency_key="a")
    wallet.cancel_payment(idempotency_key="a")
    assert [batch.fee for batch in node.batches] == [10 * 3, 10 * 65_536]
    with pytest.raises(InvalidInputError, match="max_fee_factor is 0"):
        Client(node.url, node.genesis, max_fee_factor=0)


def test_long_poll_of_a_stream_ends_when_a_later_call_leaves_its_node(
    node: ScriptedNode, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("nilvara._payment_engine.BUSY_DURATION", 1_000)
    monkeypatch.setattr("nilvara._payment_engine.STREAM_POLL_WAIT", 200)
    # Only a change of the node may hedge a request.
    monkeypatch.setattr("nilvara._nodes.MIN_HEDGE_DELAY", 1_000)
    monkeypatch.setattr("nilvara._nodes.MIN_RESPONSE_TIMEOUT", 1_000)
    first_node, is_polling, is_released = ScriptedNode(node.genesis), Event(), Event()

    def hold_long_poll(request: Request) -> None:
        if "wait=200000ms" in request.path:
            is_polling.set()
            is_released.wait()
        first_node.handle_request(request)

    with run_server(hold_long_poll) as url, ExitStack() as stack:
        stack.callback(is_released.set)
        wallet = Wallet(Client([url, node.url], node.genesis, failover_timeout=1_000), KEY)
        # The first call of a stream polls as a single one does, so it finds that finality is withheld.
        calls = [wallet.start_transfer(TRANSFER, idempotency_key="a")]
        wait_until(lambda: first_node.batches)
        calls.append(wallet.start_transfer(TRANSFER, idempotency_key="b"))
        wait_until(is_polling.is_set)
        node.record_outcome("final", first_node.batches[0])
        first_node.head["withheld_reason"] = "insufficient_signers"
        assert all(call.result(100).is_final for call in calls)


@pytest.mark.parametrize("cause", ["history_unavailable", "malformed_request"])
def test_keyless_transfer_omits_the_check_of_its_row_only_for_missing_history(node: ScriptedNode, cause: str) -> None:
    def refuse_old_heights(request: Request) -> None:
        if "/payments/lookup" in request.path and json.loads(request.body)["from_height"] is None:
            return request.send_json(create_refusal(cause), 400)
        if request.path.partition("?")[0].endswith(KEY.address):
            return request.send_json({"address": KEY.address, "height": node.head["checked_height"], "lanes": []})
        node.handle_request(request)

    node.on_batch = lambda batch: node.record_outcome("final", batch)
    with run_server(refuse_old_heights) as url, suppress(RequestError):
        Wallet(Client(url, node.genesis), KEY).send_transfer(TRANSFER._replace(reference="INV-1"), timeout=30)
    assert len(node.batches) == (cause == "history_unavailable")
