"""Finds the other attempts of the payments of a cancelled transaction. See journal/cancellation.md."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple, Self

from ._attempt import PaymentTerms, decode_attempt, list_terms
from ._encoding import Json, decode_hex
from ._history import scan_history, scan_lane
from ._lane_index import hash_row
from ._lanes import fetch_account
from ._nodes import RETRY_DEADLINE, NodePool
from ._payment_key import SHARED_LANES, compute_lock, list_amount_locks, list_reference_lanes, list_row_lanes
from ._shared_lane import MAX_HEAD_LENGTH, LaneHead, fetch_lane_head
from .client import Client
from .errors import RequestError, UnresolvedError
from .genesis import Genesis
from .status import TransactionStatus
from .transaction import Transaction, Transfer, read_transaction


class Attempt(NamedTuple):
    """The parts of a transaction in a shared lane that identify its payments."""

    id: str
    sequence: int
    nonce: int | None
    terms: list[PaymentTerms]

    @classmethod
    def from_transaction(cls, transaction: Transaction, terms: list[PaymentTerms]) -> Self:
        return cls(transaction.id, transaction.sequence, transaction.nonce, terms)

    @classmethod
    def from_event(cls, event: Json) -> Self:
        nonce = None if event["nonce"] is None else int(event["nonce"])
        return cls(event["id"], event["sequence"], nonce, list_terms(event["transfers"]))

    def may_share_payment(self, sequence: int, target: "Attempt | None") -> bool:
        """Compares this attempt with the transaction at `sequence`. `target` is its content, if that is known."""
        if not self.terms:
            return False
        if target is None:
            # Only a transaction with a nonce is signed before the lower sequence numbers are final.
            return self.nonce is not None or self.sequence > sequence
        if target.nonce is None:
            return not set(map(hash_row, self.terms)).isdisjoint(map(hash_row, target.terms))
        return self.nonce == target.nonce


class TargetContent(NamedTuple):
    transfers: list[Transfer]
    # That of the transaction's guard, or 0 if it is unknown.
    read_height: int


def list_pending_attempts(head: LaneHead, genesis: Genesis) -> list[Attempt]:
    return [Attempt.from_transaction(*decode_attempt(text, genesis)) for text in head.pending_encodings]


def check_other_attempts(
    pool: NodePool,
    address: str,
    cancellation: Transaction,
    outcome: TransactionStatus,
    target: Attempt | None,
    current_height: int | None,
) -> None:
    """Raises `UnresolvedError` if a final or pending transaction can be an attempt of a payment of `outcome.id`.

    The target's `read_height` does not bound the search, because its signer has not read the blocks below its
    `from_height`. `current_height` is the final height of a node whose finality advances, if there is one.
    """
    lane, sequence = cancellation.lane, cancellation.sequence
    head = fetch_lane_head(pool, address, lane)
    if current_height is None or head.final_height < current_height or head.next_sequence <= sequence:
        raise _create_stale_error(outcome)
    attempts = list_pending_attempts(head, pool.genesis)
    # The target's signer has read the lane up to the pending transactions, which were fewer than `MAX_HEAD_LENGTH`.
    first_sequence = max(0, sequence - (MAX_HEAD_LENGTH - 1))
    for event in scan_lane(pool, address, lane, range(first_sequence, head.next_sequence), 0):
        _check_deadline(outcome)
        attempt = Attempt.from_event(event)
        if attempt.id == outcome.id:
            target = attempt
        elif event["status"] == "final":
            attempts.append(attempt)
    if other := next((attempt for attempt in attempts if attempt.may_share_payment(sequence, target)), None):
        raise _create_attempt_error(outcome, other.id)
    # An idempotency key or a row can have paid in any slot below the signer's `from_height`.
    if target and target.terms:
        for event in scan_lane(pool, address, lane, range(first_sequence), 0):
            _check_deadline(outcome)
            if event["status"] == "final" and Attempt.from_event(event).may_share_payment(sequence, target):
                raise _create_attempt_error(outcome, event["id"])


def decode_transfers(transaction: Transaction, genesis: Genesis) -> TargetContent:
    _, views = decode_hex(transaction.to_hex(), lambda reader: read_transaction(reader, genesis))
    guard = transaction.read_guard(genesis)
    return TargetContent(_convert_transfers(views, genesis), guard.read_height if guard else 0)


def fetch_transfers(client: Client, transaction_id: str) -> TargetContent:
    """Returns the transfers of a transaction, or none unless it is pending on a node or in a final block."""
    status = client.get_transaction(transaction_id)
    if status.status == "unknown" or status.conflicting_id:
        return TargetContent([], 0)
    content = client.pool.fetch_from_all(f"transactions/{transaction_id}/content")[0]
    return TargetContent(_convert_transfers(content["transfers"], client.genesis), content.get("read_height") or 0)


def _convert_transfers(views: list[Json], genesis: Genesis) -> list[Transfer]:
    def convert_view(view: Json) -> Transfer:
        amount = genesis.get_currency(view["asset"]).to_major_units(view["amount"])
        return Transfer(view["recipient"], view["asset"], amount, view["reference"])

    return [convert_view(view) for view in views if view["kind"] == "transfer"]


def check_paying_rows(
    pool: NodePool,
    address: str,
    outcome: TransactionStatus,
    content: TargetContent,
    current_height: int | None,
) -> None:
    """Raises `UnresolvedError` if a final or pending row of `nilvara pay` pays a transfer of `outcome.id`.

    Rows up to `content.read_height` are other payments.
    """
    if not (transfers := [transfer for transfer in content.transfers if transfer.reference]):
        return
    rows = {hash_row(PaymentTerms.from_transfer(transfer, pool.genesis)) for transfer in transfers}

    def check_row(row_id: str, terms: list[PaymentTerms]) -> None:
        if row_id != outcome.id and not rows.isdisjoint(map(hash_row, terms)):
            raise _create_attempt_error(outcome, row_id)

    views = (view for account in pool.fetch_from_all(f"accounts/{address}") for view in account["lanes"])
    for lane in {view["lane"] for view in views if view["pending_sequences"] and view["lane"] in SHARED_LANES}:
        _check_deadline(outcome)
        for text in fetch_lane_head(pool, address, lane).pending_encodings:
            other, terms = decode_attempt(text, pool.genesis)
            # Only the guard of a row has an owner.
            if other.nonce is None or ((guard := other.read_guard(pool.genesis)) and guard.owner):
                check_row(other.id, terms)
    # This second reading covers the rows that have settled since the first.
    account = fetch_account(pool, address)
    if current_height is None or account["height"] < current_height:
        raise _create_stale_error(outcome)
    row_lanes = {lane for transfer in transfers for lane in list_row_lanes(transfer)}
    for view in (view for view in account["lanes"] if view["lane"] in row_lanes):
        _check_deadline(outcome)
        for event in scan_lane(pool, address, view["lane"], range(view["next_sequence"]), content.read_height + 1):
            if event["status"] == "final" and event["nonce"] is None:
                check_row(event["id"], list_terms(event["transfers"]))
    # A row with an idempotency key is in that key's lane, so only its locks locate it.
    locks = {compute_lock(lane, is_exclusive=True) for transfer in transfers for lane in list_reference_lanes(transfer)}
    locks.update(lock for transfer in transfers for lock in list_amount_locks(transfer, pool.genesis))
    _check_deadline(outcome)
    for event in scan_history(pool, address, content.read_height + 1, account["height"], sorted(locks)):
        if event["status"] == "final":
            check_row(event["id"], list_terms(event["transfers"]))
        _check_deadline(outcome)


@contextmanager
def convert_search_errors(outcome: TransactionStatus) -> Iterator[None]:
    """Raises `UnresolvedError` if a search for other attempts times out, or no node stores its history."""
    try:
        yield
    except RequestError as error:
        if error.is_retryable and error.code != "halted":
            _check_deadline(outcome)
        if error.code != "history_unavailable" or error.is_retryable:
            raise
        message = (
            f"transaction {outcome.id} never moves funds, but no node stores the blocks that show whether another "
            "attempt has made its payment; repeat the cancellation with a node that stores them"
        )
        raise UnresolvedError(message, [outcome], []) from error


def _check_deadline(outcome: TransactionStatus) -> None:
    if time.monotonic() >= RETRY_DEADLINE.get():
        message = (
            f"transaction {outcome.id} never moves funds, but the timeout has passed during the search for another "
            "attempt of its payment; repeat the cancellation with a longer timeout"
        )
        raise UnresolvedError(message, [outcome], [])


def _create_stale_error(outcome: TransactionStatus) -> UnresolvedError:
    message = (
        f"transaction {outcome.id} never moves funds, but no node with advancing finality shows whether another "
        "attempt has made its payment; repeat the cancellation"
    )
    return UnresolvedError(message, [outcome], [])


def _create_attempt_error(outcome: TransactionStatus, other_id: str) -> UnresolvedError:
    message = (
        f"transaction {outcome.id} never moves funds, but the final or pending transaction {other_id} may be another "
        "attempt of the same payment; look up the payment's reference with `find_transfers`"
    )
    return UnresolvedError(message, [outcome], [])
