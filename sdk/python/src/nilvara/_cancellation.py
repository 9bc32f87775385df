"""Finds the other attempts of the payments of a cancelled transaction. See journal/cancellation.md."""

from typing import NamedTuple, Self

from ._attempt import PaymentTerms, decode_attempt, list_terms
from ._encoding import Json, decode_hex
from ._guard import Guard
from ._history import scan_lane
from ._lane_index import hash_row
from ._nodes import NodePool
from ._payment_key import list_row_lanes
from ._shared_lane import MAX_HEAD_LENGTH, LaneHead, fetch_lane_head, find_concurrent_row
from .client import Client
from .errors import UnresolvedError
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

    `current_height` is the final height of a node whose finality advances, if there is one.
    """
    lane, sequence = cancellation.lane, cancellation.sequence
    head = _fetch_current_head(pool, address, lane, outcome, current_height, sequence + 1)
    attempts = list_pending_attempts(head, pool.genesis)
    # The target's signer has read the lane up to the pending transactions, which were fewer than `MAX_HEAD_LENGTH`.
    first_sequence = max(0, sequence - (MAX_HEAD_LENGTH - 1))
    for event in scan_lane(pool, address, lane, range(first_sequence, head.next_sequence), 0):
        attempt = Attempt.from_event(event)
        if attempt.id == outcome.id:
            target = attempt
        elif event["status"] == "final":
            attempts.append(attempt)
    if other := next((attempt for attempt in attempts if attempt.may_share_payment(sequence, target)), None):
        raise _create_attempt_error(outcome, other.id)


def decode_transfers(transaction: Transaction, genesis: Genesis) -> list[Transfer]:
    _, views = decode_hex(transaction.to_hex(), lambda reader: read_transaction(reader, genesis))
    return _convert_transfers(views, genesis)


def fetch_transfers(client: Client, transaction_id: str) -> list[Transfer]:
    """Returns the transfers of a transaction, or none unless it is pending on a node or in a final block."""
    status = client.get_transaction(transaction_id)
    if status.status == "unknown" or status.conflicting_id:
        return []
    content = client.pool.fetch_from_all(f"transactions/{transaction_id}/content")[0]
    return _convert_transfers(content["transfers"], client.genesis)


def _convert_transfers(views: list[Json], genesis: Genesis) -> list[Transfer]:
    def convert_view(view: Json) -> Transfer:
        amount = genesis.get_currency(view["asset"]).to_major_units(view["amount"])
        return Transfer(view["recipient"], view["asset"], amount, view["reference"])

    return [convert_view(view) for view in views if view["kind"] == "transfer"]


def check_paying_rows(
    pool: NodePool,
    address: str,
    outcome: TransactionStatus,
    transfer: Transfer,
    guard: Guard | None,
    current_height: int | None,
) -> None:
    """Raises `UnresolvedError` if a final or pending row of `nilvara pay` pays `transfer`, a part of `outcome.id`.

    `guard` is that of the same transaction, if it is known. Rows up to its `read_height` are other payments.
    """
    row, from_height = (
        hash_row(PaymentTerms.from_transfer(transfer, pool.genesis)),
        guard.read_height + 1 if guard else 1,
    )
    for lane in list_row_lanes(transfer):
        head = _fetch_current_head(pool, address, lane, outcome, current_height, 0)
        events = scan_lane(pool, address, lane, range(head.next_sequence), from_height)
        settled = [Attempt.from_event(event) for event in events if event["status"] == "final"]
        for attempt in settled + list_pending_attempts(head, pool.genesis):
            if attempt.id != outcome.id and attempt.nonce is None and row in map(hash_row, attempt.terms):
                raise _create_attempt_error(outcome, attempt.id)
    # A row with an idempotency key is in that key's lane, so only its lock locates it.
    if guard and (other_id := find_concurrent_row(pool, address, transfer, guard.read_height, current_height or 0)):
        raise _create_attempt_error(outcome, other_id)


def _fetch_current_head(
    pool: NodePool, address: str, lane: int, outcome: TransactionStatus, current_height: int | None, min_sequence: int
) -> LaneHead:
    head = fetch_lane_head(pool, address, lane)
    if current_height is None or head.final_height < current_height or head.next_sequence < min_sequence:
        message = (
            f"transaction {outcome.id} never moves funds, but no node with advancing finality shows whether another "
            "attempt has made its payment; repeat the cancellation"
        )
        raise UnresolvedError(message, [outcome], [])
    return head


def _create_attempt_error(outcome: TransactionStatus, other_id: str) -> UnresolvedError:
    message = (
        f"transaction {outcome.id} never moves funds, but the final or pending transaction {other_id} may be another "
        "attempt of the same payment; look up the payment's reference with `find_transfers`"
    )
    return UnresolvedError(message, [outcome], [])
