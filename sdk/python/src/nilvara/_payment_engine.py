"""Runs payments: look up, sign, submit, wait. Concurrent calls share their requests and their batches."""

import math
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import partial
from queue import SimpleQueue
from typing import cast

from ._address import format_address
from ._batch import CLOSE, LOCK_BLOCK_VERSION, Payment, create_batch, pack_payments
from ._encoding import Json
from ._fork import register_fork_handler
from ._freshness import (
    CONFIRMATION_POLL_INTERVAL,
    Confirmation,
    LedgerHead,
    can_be_outdated,
    check_withheld_reason,
    confirm_answer,
    get_confirmation_timeout,
)
from ._http import TIMEOUT_PER_BYTE, Node, limit_requests
from ._nodes import Failover, NodePool, try_start_daemon
from ._paid_rows import LegacyRows
from ._payment_call import Attempt, PaymentCall, Result
from ._settlement import HALT_MESSAGE, MAX_BATCH_LENGTH, POLL_WAIT, STATUS_BYTES, is_lasting_refusal
from .errors import RejectedError, RequestError
from .keys import SecretKey
from .status import PaymentStatus, PaymentStatusCallback
from .transaction import Transaction, sign_batch

# The shortest time between the starts of two runs. It bounds the number of threads, and the added latency.
RUN_INTERVAL = 0.04
# A run that has started within this time is still waiting for its outcomes.
BUSY_DURATION = 0.2
# The wait of the first poll in a stream of runs, which halves their requests. A newer run finds a failed node, and
# then ends the polls of the others. See journal/python-payment-engine.md.
STREAM_POLL_WAIT = 2.5
# A smaller difference between the local clock and a node's can be the latency of the response.
MIN_CLOCK_ERROR = 20.0
UNKNOWN_HISTORY_MESSAGE = (
    "no node has the account's complete history, so an earlier attempt may have settled. Add a node that has it, or "
    "set from_height, which lets a key from below that height pay again"
)

Signer = Callable[[Sequence[Payment], LedgerHead], Transaction]


def _read_head(pool: NodePool, node: Node, answer: Json, ids: list[str]) -> LedgerHead:
    if [view["payment_id"] for view in answer.get("results", [])] != ids:
        raise RequestError(f"the results from {node.url} do not match the requested payment ids")
    if "halted" in (answer["withheld_reason"], *(view["reason"] for view in answer["results"])):
        raise RequestError(f"{node.url} has halted on conflicting certificates", "halted")
    fee, age = int(answer["operation_fee"]), answer.get("age_seconds")
    # The node's clock is right if it is close to a ledger time that advances.
    if age is not None and age <= get_confirmation_timeout(pool) and not answer["withheld_reason"]:
        offset = answer["ledger_time_ms"] / 1000 + age - time.time()
        pool.clock_offset_ms = round(offset * 1000) if abs(offset) >= MIN_CLOCK_ERROR else 0
    height, time_ms, reason = answer["checked_height"], answer["ledger_time_ms"], answer["withheld_reason"]
    has_locks = (answer.get("block_version") or 0) >= LOCK_BLOCK_VERSION
    return LedgerHead(height, time_ms, fee, reason, pool.clock_offset_ms, has_locks)


def _is_permanent(statuses: list[PaymentStatus]) -> bool:
    return not any(can_be_outdated(status.status) for status in statuses)


def look_up_payments(
    pool: NodePool, address: str, payment_ids: list[bytes], from_height: int | None, min_height: int = 0
) -> tuple[LedgerHead, list[PaymentStatus]]:
    """Returns the answer with the highest `checked_height`, which is at least `min_height`. No status is `unknown`.

    The answer can be outdated, so report only that of `look_up_current_payments`.
    """
    ids, seen_height = [id.hex() for id in payment_ids], pool.get_seen_height()

    def fetch_statuses(node: Node, timeout: float) -> tuple[LedgerHead, list[PaymentStatus]]:
        body = {"ids": ids, "from_height": from_height}
        answer = node.fetch_json(f"accounts/{address}/payments/lookup", None, body, timeout)
        head, statuses = _read_head(pool, node, answer, ids), list(map(PaymentStatus.from_json, answer["results"]))
        reasons = {status.reason for status in statuses if status.status == "unknown"}
        if "history_unavailable" in reasons:
            raise RequestError(f"{node.url} answers unknown: {UNKNOWN_HISTORY_MESSAGE}", "history_unavailable", False)
        is_stale = answer["withheld_reason"] == "syncing" and not all(status.is_permanent for status in statuses)
        is_stale |= not (head.withheld_reason or head.is_advancing(seen_height) or _is_permanent(statuses))
        if reasons or is_stale or head.checked_height < min_height:
            raise RequestError(f"{node.url} is behind, at height {head.checked_height}; retry later", "syncing")
        return head, statuses

    answers = pool.call_all_nodes(fetch_statuses)
    pool.check_halts()
    return max(answers, key=lambda answer: (answer[0].checked_height, not answer[0].withheld_reason))


def look_up_current_payments(
    pool: NodePool, address: str, payment_ids: list[bytes], from_height: int | None, min_height: int = 0
) -> list[PaymentStatus]:
    """Like `look_up_payments`, but each status is permanent, `pending` or current, and so fit to report."""
    read = partial(look_up_payments, pool, address, payment_ids, from_height, min_height)
    return confirm_answer(pool, read, _is_permanent)


class PaymentRun:
    """Completes up to `MAX_BATCH_LENGTH` calls of one sender, with equal `max_risk` and `from_height`."""

    def __init__(
        self,
        pool: NodePool,
        address: str,
        calls: list[PaymentCall],
        sign_payments: Signer | None,
        is_busy: Callable[[], bool] = lambda: False,
        is_in_stream: bool = False,
        legacy_rows: LegacyRows | None = None,
    ) -> None:
        """`is_busy` returns whether later runs will follow. `is_in_stream` is set if another has just started."""
        self._is_busy, self._poll_wait = is_busy, STREAM_POLL_WAIT if is_in_stream else POLL_WAIT
        self._pool, self._address, self._calls, self._sign_payments = pool, address, calls, sign_payments
        self._legacy_rows = legacy_rows or LegacyRows(pool.genesis, address)
        self._failover, self._confirmation = Failover(pool), Confirmation(pool)
        # The node of this round, and that of the last one if it has submitted everything.
        self._node = pool.current_node
        self._previous_node: Node | None = None
        self._request_deadline = math.inf
        # Why this round's calls with a row are not signed. The others continue.
        self._row_error: RequestError | None = None

    def complete_calls(self) -> None:
        while calls := [call for call in self._calls if not call.is_done]:
            self._calls = calls
            self._run_round()

    def complete_calls_in_background(self) -> None:
        """No caller would see an exception of this thread, so it becomes the result of each open call."""
        try:
            self.complete_calls()
        except Exception as error:
            for call in self._calls:
                call.fail(f"unexpected {error!r}", error)

    def _run_round(self) -> None:
        self._node, error, is_unfit, start_time = self._pool.current_node, None, False, time.monotonic()
        try:
            is_unfit = self._look_up_and_sign()
            self._submit_attempts()
            error = self._row_error
        except RequestError as request_error:
            error = request_error
        self._row_error = None
        self._previous_node = None if error else self._node
        for call in self._calls:
            if not call.is_done:
                self._check_failure(call, self._node, error)
        if any(call.is_done for call in self._calls):
            self._failover.record_progress()
        if end_times := [call.get_end_time() for call in self._calls if not call.is_done]:
            self._failover.end_round(self._node, error, is_unfit, min(end_times) - time.monotonic())
            # The node answers at once for an id that has an outcome.
            if not (error or is_unfit) and any(call.is_unconfirmed for call in self._calls):
                time.sleep(max(0.0, start_time + CONFIRMATION_POLL_INTERVAL - time.monotonic()))

    def _check_failure(self, call: PaymentCall, node: Node, error: RequestError | None) -> None:
        node_count, now = len(self._pool.nodes), time.monotonic()
        if error and not error.is_retryable and not call.attempt:
            call.failed_nodes |= {node}
            call.last_refusal = call.last_refusal if error.code == "history_unavailable" else error
        # After a halt, another node's outcome would be misleading.
        if error and error.code == "halted":
            call.update_status(call.status.withdraw_outcome())
            call.fail(f"{HALT_MESSAGE} ({error})", error)
        elif len(call.failed_nodes) == node_count or (call.attempt and len(call.attempt.refusing_nodes) == node_count):
            call.fail(str(error or call.last_refusal or UNKNOWN_HISTORY_MESSAGE), error)
        elif now >= call.get_end_time():
            call.fail("the timeout has passed" + (f"; {error}" if error else ""), error)
        elif error and not call.has_answer and now > call.start_time + self._pool.failover_timeout:
            call.fail(str(error), error)

    def _call_nodes(self, wait: float, call: Callable[[Node, float, float], Json]) -> Json:
        """`call` receives a node, its wait and its timeout. The node that answers becomes that of the round."""
        timeout, call_count = self._failover.response_timeout, len(self._calls)

        def call_node(node: Node, wait: float) -> Json:
            self._pool.confirm_node(node, timeout)
            return call(node, wait, timeout + wait + call_count * STATUS_BYTES * TIMEOUT_PER_BYTE)

        with limit_requests(self._request_deadline):
            self._node, answer = self._failover.call_hedged(self._node, call_count, wait, call_node)
        return answer

    def _look_up_and_sign(self) -> bool:
        """Returns whether the node is unfit, because it withholds finality or cannot answer for an id."""
        calls, row_ids = self._calls, [call.row.payment_id for call in self._calls if call.row and call.needs_row]
        ids = list(dict.fromkeys([*(call.id.hex() for call in calls), *row_ids]))
        remaining_time = min(call.get_end_time() for call in calls) - time.monotonic()
        wait = 0.0
        if self._node is self._previous_node:
            close_time = (min(call.deadline_ms or math.inf for call in calls) - self._pool.clock_offset_ms) / 1000
            wait = max(0.0, min(self._poll_wait, max(POLL_WAIT, close_time - time.time()), remaining_time))
            self._poll_wait = POLL_WAIT
        body = {
            "ids": ids,
            "after_height": min(
                (height for call in calls if (height := call.get_after_height()) is not None), default=None
            ),
            "from_height": calls[0].from_height,
        }
        self._request_deadline = min(call.get_request_deadline() for call in calls)

        def look_up_ids(node: Node, wait: float, timeout: float) -> Json:
            query = {"wait": f"{wait * 1000:.0f}ms", "max_risk": calls[0].max_risk}
            return node.fetch_json(f"accounts/{self._address}/payments/lookup", query, body, timeout)

        seen_height = self._pool.get_seen_height()
        answer, node = self._call_nodes(wait, look_up_ids), self._node
        head, views = _read_head(self._pool, node, answer, ids), dict(zip(ids, answer["results"], strict=True))
        self._pool.check_halts(awaits_probes=any(view["position"] for view in views.values()))
        self._prepare_confirmation(head, views)

        def is_current() -> bool:
            return self._confirmation.is_new_height(head.checked_height) and head.is_advancing(seen_height)

        # Storing the last final block takes two requests and two syncs. The last run of a burst waits for that.
        is_recorded_later = self._is_busy()
        if not is_recorded_later:
            self._record_outcomes(node, answer)
        unsigned: dict[Payment, list[PaymentCall]] = defaultdict(list)
        row_calls: list[tuple[PaymentCall, Payment]] = []
        for call in calls:
            view, row = views[call.id.hex()], views[call.row.payment_id] if call.row and call.needs_row else None
            if row and row["status"] == "unknown" and view["status"] in ("not_found", "rejected", "expired"):
                view = row
            if view["status"] == "unknown":
                if view["reason"] == "history_unavailable":
                    call.failed_nodes |= {node}
            elif not call.is_done and (payment := call.handle_lookup(view, row, head, is_current)):
                if call.row and payment.action != CLOSE:
                    row_calls.append((call, payment))
                else:
                    unsigned[payment].append(call)
        try:
            self._clear_taken_rows([call for call, _ in row_calls], views)
            legacy_ids = self._find_legacy_rows([call for call, _ in row_calls], head, seen_height)
        except RequestError as error:
            self._row_error, row_calls = error, []
        for call, payment in row_calls:
            row = views[call.row.payment_id if call.row else ""]
            is_unpaid = call.check_row(views[call.id.hex()], row, legacy_ids.get(row["payment_id"]), head, is_current)
            if is_unpaid and row["status"] != "unknown":
                unsigned[payment].append(call)
        payments = list(unsigned)
        for indexes in pack_payments(payments):
            assert self._sign_payments
            batch = [payments[index] for index in indexes]
            transaction = self._sign_payments(batch, head)
            attempt = Attempt(transaction.id, transaction.encoding, head.checked_height, head.operation_fee)
            for call in (call for payment in batch for call in unsigned[payment]):
                call.record_attempt(attempt)
        if is_recorded_later:
            self._record_outcomes(node, answer)
        # A node that is only a block behind another one still serves new payments.
        is_behind = not head.is_advancing(seen_height) and any(call.is_unconfirmed for call in calls)
        return bool(head.withheld_reason) or is_behind or any(view["status"] == "unknown" for view in views.values())

    def _clear_taken_rows(self, calls: list[PaymentCall], views: dict[str, Json]) -> None:
        """Marks each row in `views` as unpaid whose id belongs to another payment."""
        for row in (call.row for call in calls if call.row and views[call.row.payment_id]["position"]):
            status = PaymentStatus.from_json(views[row.payment_id])
            with limit_requests(self._request_deadline):
                if row.is_id_taken(status, self._node, self._pool.genesis, self._failover.response_timeout):
                    views[row.payment_id] = views[row.payment_id] | {"status": "not_found"}

    def _find_legacy_rows(self, calls: list[PaymentCall], head: LedgerHead, seen_height: int) -> dict[str, str]:
        """Raises `RequestError` unless the node can show that a row is unpaid."""
        if not (rows := [call.row for call in calls if call.row]):
            return {}
        check_withheld_reason(head.withheld_reason)
        if not head.is_advancing(seen_height):
            raise RequestError(f"the final height of {self._node.url} is below {seen_height}", "syncing")
        timeout = self._failover.response_timeout + len(rows) * STATUS_BYTES * TIMEOUT_PER_BYTE
        with limit_requests(self._request_deadline):
            return self._legacy_rows.find_rows(self._node, rows, head.checked_height, calls[0].from_height, timeout)

    def _prepare_confirmation(self, head: LedgerHead, views: dict[str, Json]) -> None:
        """Lets the block of an attempt's outcome count as new, so that reporting it takes no further round."""
        for call in self._calls:
            view = views[call.id.hex()]
            if not self._sign_payments:
                # The transaction may be older than the call.
                if view["status"] not in ("final", "cancelled"):
                    self._confirmation.request_tips(head.checked_height)
            elif view["position"] and call.has_signed(view["transaction_id"]):
                self._confirmation.record_new_height(view["position"]["height"])

    def _record_outcomes(self, node: Node, answer: Json) -> None:
        with limit_requests(self._request_deadline):
            self._pool.record_outcomes(node, answer["results"], self._failover.response_timeout)

    def _submit_attempts(self) -> None:
        """Raises the first refusal. A refusal is no outcome, because another node may accept the same bytes."""
        attempts: dict[Attempt, list[PaymentCall]] = defaultdict(list)
        for call in self._calls:
            if call.attempt and call.needs_submission():
                attempts[call.attempt].append(call)
        if not attempts:
            return
        body = b"".join(attempt.encoding for attempt in attempts)

        def submit_body(node: Node, _wait: float, timeout: float) -> Json:
            answer = node.fetch_json("transactions", {}, body, timeout)
            if [view["id"] for view in answer.get("results", [])] != [attempt.transaction_id for attempt in attempts]:
                raise RequestError(f"the results from {node.url} do not match the submitted transactions")
            return answer

        hedge_count = self._failover.hedge_count
        try:
            views, node = self._call_nodes(0, submit_body)["results"], self._node
        except RequestError:
            for attempt in attempts:
                attempt.is_delivered = True
            raise
        # A hedged request that has no answer yet can still arrive.
        for attempt in attempts if self._failover.hedge_count > hedge_count else []:
            attempt.is_delivered = True
        refusals = []
        outdated_codes = {"outdated_batch", "outdated_fee"} if self._sign_payments else {"outdated_batch"}
        for (attempt, calls), view in zip(attempts.items(), views, strict=True):
            if "error" not in view:
                attempt.is_delivered = True
                for call in calls if view["status"] == "pending" else []:
                    call.update_status(PaymentStatus(call.id.hex(), "pending", view["reason"], view["id"]))
            # The next look-up shows the outcome, the height or the fee that has outdated a batch.
            elif (refusal := node.convert_refusal(view["error"])).code not in outdated_codes:
                refusals.append(refusal)
                if is_lasting_refusal(refusal) and not attempt.is_delivered:
                    attempt.refusing_nodes.add(node)
        if refusals:
            raise refusals[0]


class PaymentEngine:
    """Collects the calls of one sender into runs, each on a thread of its own. Thread-safe.

    Only those threads send requests, so an exception in a caller's thread never affects another call.
    """

    def __init__(self, pool: NodePool, key: SecretKey, fee_payer: SecretKey | None = None) -> None:
        self._pool, self._key = pool, key
        self._fee_payer = None if fee_payer and fee_payer.account_key == key.account_key else fee_payer
        self._legacy_rows = LegacyRows(pool.genesis, format_address(key.account_key))
        self._reset_queue()
        register_fork_handler(self, PaymentEngine._reset_queue)

    def _reset_queue(self) -> None:
        self._lock, self._queue = threading.Lock(), list[PaymentCall]()
        self._is_scheduled, self._last_start_time = False, -math.inf

    def run_calls(self, calls: list[PaymentCall], on_status: PaymentStatusCallback | None = None) -> list[Result]:
        """Returns the result of each call. Runs `on_status` in this thread. An exception here ends the calls."""
        # Unlike a future, this queue has no lock that an exception of a signal handler could leave acquired.
        messages, open_count = SimpleQueue[Result | list[PaymentStatus]](), len(calls)
        for call in calls:
            call.on_result = messages.put
            call.on_status = partial(_put_status, messages) if on_status else None
        try:
            self._enqueue_calls(calls)
            while open_count:
                if not isinstance(message := messages.get(), list):
                    open_count -= 1
                elif on_status:
                    on_status(message[0])
        finally:
            for call in calls:
                call.is_done = True
        return [cast(Result, call.result) for call in calls]

    def run_call(self, call: PaymentCall, on_status: PaymentStatusCallback | None = None) -> PaymentStatus:
        """Returns the outcome, whichever it is."""
        self.run_calls([call], on_status)
        return call.get_outcome()

    def start_call(self, call: PaymentCall) -> Future[PaymentStatus]:
        """The future has `RejectedError` for any outcome but `final`."""
        future = Future[PaymentStatus]()

        def resolve_future(result: Result) -> None:
            if isinstance(result, PaymentStatus) and result.is_final:
                future.set_result(result)
            else:
                future.set_exception(RejectedError(result) if isinstance(result, PaymentStatus) else result)

        future.set_running_or_notify_cancel()
        call.on_result = resolve_future
        self._enqueue_calls([call])
        return future

    def _enqueue_calls(self, calls: list[PaymentCall]) -> None:
        with self._lock:
            self._queue += calls
            # The flag is set after the start, so that an exception in between leaves at most a spare thread.
            if self._is_scheduled or try_start_daemon(self._dispatch_queue):
                self._is_scheduled = True
                return
        self._dispatch_queue()

    def _dispatch_queue(self) -> None:
        time.sleep(max(0.0, self._last_start_time + RUN_INTERVAL - time.monotonic()))
        with self._lock:
            is_in_stream = time.monotonic() - self._last_start_time < BUSY_DURATION
            calls, self._queue, self._is_scheduled, self._last_start_time = self._queue, [], False, time.monotonic()
            start_time = self._last_start_time

        def is_busy() -> bool:
            return self._last_start_time > max(start_time, time.monotonic() - BUSY_DURATION)

        groups: dict[object, list[PaymentCall]] = defaultdict(list)
        for call in calls:
            groups[call.max_risk, call.from_height].append(call)
        address = format_address(self._key.account_key)
        for group in groups.values():
            # A look-up has one id per call, and one per row.
            run_length = MAX_BATCH_LENGTH // (2 if any(call.row for call in group) else 1)
            for start in range(0, len(group), run_length):
                run_calls = group[start : start + run_length]
                run = PaymentRun(
                    self._pool, address, run_calls, self.sign_payments, is_busy, is_in_stream, self._legacy_rows
                )
                if not try_start_daemon(run.complete_calls_in_background):
                    run.complete_calls_in_background()

    def sign_payments(self, payments: Sequence[Payment], head: LedgerHead) -> Transaction:
        genesis, payer = self._pool.genesis, self._fee_payer
        accounts = (self._key.account_key, payer.account_key if payer else None)
        batch = create_batch(
            *accounts, head.checked_height, payments, head.operation_fee, 2 if payer else 1, self._pool.max_fee_factor
        )
        return sign_batch(genesis, batch, self._key, payer)


def _put_status(messages: SimpleQueue[Result | list[PaymentStatus]], status: PaymentStatus) -> None:
    """The list tells a change of the status from the result."""
    messages.put([status])
