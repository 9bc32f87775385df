"""Drives signed transactions to their outcomes. Resends only the same bytes, so it cannot pay twice."""

import time
from collections.abc import Callable, Sequence

from ._encoding import Json
from ._http import TIMEOUT_PER_BYTE, Node, limit_requests
from ._nodes import Failover, NodePool
from .errors import InvalidInputError, RequestError, UnresolvedError
from .status import TransactionStatus
from .transaction import Transaction

StatusCallback = Callable[[TransactionStatus], object]

DEFAULT_TIMEOUT = 300.0
MIN_RISK = 1e-30
MAX_BATCH_LENGTH = 4096
MAX_BODY_BYTES = 4 << 20
# How long one request waits for outcomes. A paused node is noticed after at most this and the response timeout.
POLL_WAIT = 0.5
# The size of an id and its status in JSON.
STATUS_BYTES = 1000
# How long the last round of a call may exceed its timeout.
TIMEOUT_MARGIN = 1.0
# A node that gives another reason cannot report outcomes now.
ORDINARY_REASONS = {"awaiting_block", "awaiting_certificate", "awaiting_votes", "not_seen", "rival_votes"}
# These errors are retryable, but usually last until the sender acts, so a call reports them before its timeout.
STATE_ERROR_CODES = {"unfunded_fee", "unauthorized_signer"}
HALT_MESSAGE = (
    "a node has halted on conflicting certificates, or contradicts a block that this client has seen final, "
    "so no outcome is reliable until an operator resolves that"
)


def check_max_risk(max_risk: float) -> None:
    if not MIN_RISK <= max_risk <= 1:
        raise InvalidInputError(f"max_risk is {max_risk}, expected {MIN_RISK} to 1")


def is_lasting_refusal(refusal: RequestError) -> bool:
    return not refusal.is_retryable or refusal.code in STATE_ERROR_CODES


class Settlement:
    """One wait for the outcomes of `ids`, of which those in `transactions` are sent wherever they are unknown."""

    def __init__(
        self,
        pool: NodePool,
        ids: Sequence[str],
        transactions: Sequence[Transaction],
        timeout: float,
        max_risk: float,
        on_status: StatusCallback | None,
        are_computed: bool = False,
    ) -> None:
        """`are_computed` states that no id is mistyped, which `transactions` implies."""
        check_max_risk(max_risk)
        self._pool, self._ids, self._max_risk, self._on_status = pool, ids, max_risk, on_status
        self._deadline = time.monotonic() + timeout
        self._transactions = {transaction.id: transaction for transaction in transactions}
        self._are_computed = are_computed or bool(transactions)
        self._statuses = {id: TransactionStatus(id, "unknown", "not_seen") for id in ids}
        self._open_ids = list(self._statuses)
        # The transactions that a node has accepted, or whose submission got no answer.
        self._delivered_ids: set[str] = set()
        self._refusing_nodes: set[Node] = set()
        self._complete_ids: set[str] = set()
        self._failover = Failover(pool)
        self._previous_node: Node | None = None
        # A successor reuses the sequence numbers, so its nodes could report a conflict for an older transaction.
        for transaction in transactions if pool.genesis.is_successor else []:
            try:
                Transaction.from_hex(transaction.to_hex(), pool.genesis)
            except InvalidInputError as error:
                cause = "it was not signed for this network, so it may have settled on the one that this has replaced"
                raise self._create_error(transaction.id, cause) from error

    def wait_for_outcomes(self, on_stall: Callable[[], None] | None = None) -> list[TransactionStatus]:
        """Calls `on_stall` after each round that brings no outcome."""
        with limit_requests(self._deadline + TIMEOUT_MARGIN):
            self._run_rounds(on_stall)
        return [self._statuses[id] for id in self._ids]

    def _run_rounds(self, on_stall: Callable[[], None] | None) -> None:
        while self._open_ids:
            node, open_count, last_error = self._pool.current_node, len(self._open_ids), None
            try:
                self._run_round(self._pool.confirm_node(node, self._failover.response_timeout))
            except RequestError as error:
                last_error = error
            self._open_ids = [id for id in self._open_ids if not self._is_complete(id)]
            if not self._open_ids:
                break
            statuses = [self._statuses[id] for id in self._open_ids]
            # After a halt, another node's outcome would be misleading.
            if (last_error and last_error.code == "halted") or any(status.reason == "halted" for status in statuses):
                raise self._create_error(
                    self._open_ids[0], f"{HALT_MESSAGE} ({last_error})" if last_error else HALT_MESSAGE
                ) from last_error
            # A lagging node may not see the funds for the fee yet, so one refusal is not enough.
            if len(self._refusing_nodes) == len(self._pool.nodes):
                raise self._create_error(self._open_ids[0], str(last_error)) from last_error
            if not self._get_remaining_time():
                cause = "the timeout has passed" + (f"; {last_error}" if last_error else "")
                raise self._create_error(self._open_ids[0], cause) from last_error
            if len(self._open_ids) < open_count:
                self._failover.record_progress()
            elif on_stall and not (last_error and last_error.code is None):
                on_stall()
            is_unfit = any(not status.is_outcome and status.reason not in ORDINARY_REASONS for status in statuses)
            self._failover.end_round(node, last_error, is_unfit, self._get_remaining_time())

    def _run_round(self, node: Node) -> None:
        previous_node, self._previous_node = self._previous_node, node
        if previous_node not in (None, node):
            # This node may lack what the previous one reported as pending.
            self._poll_statuses(node, 0)
        unknown_ids = [id for id in self._open_ids if self._statuses[id].status == "unknown"]
        refusal = self._submit_transactions(node, [id for id in unknown_ids if id in self._transactions])
        if not refusal or any(self._statuses[id].status != "unknown" for id in self._open_ids):
            self._poll_statuses(node, min(POLL_WAIT, self._get_remaining_time()))
        if refusal:
            raise refusal

    def _submit_transactions(self, node: Node, ids: list[str]) -> RequestError | None:
        """Returns the first refusal, and sends no further batch after it."""
        encodings = [self._transactions[id].encoding for id in ids]
        batch_length = min(MAX_BATCH_LENGTH, MAX_BODY_BYTES // max(map(len, encodings), default=1))
        for start in range(0, len(ids), batch_length):
            batch_ids, body = ids[start : start + batch_length], b"".join(encodings[start : start + batch_length])
            try:
                views = self._update_statuses(node, batch_ids, "transactions", {}, body, 0)
            except RequestError:
                self._delivered_ids.update(batch_ids)
                raise
            if refused := next((view for view in views if "error" in view), None):
                refusal = node.convert_refusal(refused["error"])
                if is_lasting_refusal(refusal) and refused["id"] not in self._delivered_ids:
                    self._refusing_nodes.add(node)
                return refusal
        return None

    def _poll_statuses(self, node: Node, wait: float) -> None:
        """Only the first request waits."""
        for start in range(0, len(self._open_ids), MAX_BATCH_LENGTH):
            ids = self._open_ids[start : start + MAX_BATCH_LENGTH]
            query = {"wait": f"{0 if start else wait * 1000:.0f}ms", "max_risk": self._max_risk}
            body = {"ids": ids, "are_computed": self._are_computed}
            for view in self._update_statuses(node, ids, "transactions/lookup", query, body, wait):
                if view.get("error", {}).get("code") == "mistyped_id":
                    raise InvalidInputError(view["error"]["message"])
                if view["status"] == "unknown" and "conflicting_id" in view:
                    raise self._create_error(view["id"], "only the signed transaction can show its outcome")
                if view["meets_max_risk"]:
                    self._complete_ids.add(view["id"])

    def _update_statuses(
        self, node: Node, ids: list[str], path: str, query: Json, body: bytes | Json, wait: float
    ) -> list[Json]:
        timeout = self._failover.response_timeout + wait + len(ids) * STATUS_BYTES * TIMEOUT_PER_BYTE
        views: list[Json] = node.fetch_json(path, query, body, timeout).get("results", [])
        if [view["id"] for view in views] != ids:
            raise RequestError(f"the results from {node.url} do not match the requested transactions")
        self._pool.record_outcomes(node, views, self._failover.response_timeout)
        for status in map(TransactionStatus.from_json, views):
            previous = self._statuses[status.id]
            # An outcome stays if the next node lags. Only a halt withdraws it.
            if status != previous and (status.is_outcome or status.reason == "halted" or not previous.is_outcome):
                self._statuses[status.id] = status
                if status.status != "unknown":
                    self._delivered_ids.add(status.id)
                if self._on_status:
                    self._on_status(status)
        return views

    def _is_complete(self, id: str) -> bool:
        risk = self._statuses[id].risk
        if risk and risk.signer_risk > self._max_risk:
            raise self._create_error(id, f"waiting cannot lower signer_risk to max_risk {self._max_risk}")
        return id in self._complete_ids or (risk is not None and self._max_risk == 1)

    def _get_remaining_time(self) -> float:
        return max(0.0, self._deadline - time.monotonic())

    def _create_error(self, id: str, cause: str) -> UnresolvedError:
        message = f"transaction {id} is {self._statuses[id]}: {cause}. Resend it, but do not sign the payment again"
        return UnresolvedError(message, [self._statuses[id] for id in self._ids], list(self._transactions.values()))
