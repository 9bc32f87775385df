"""Finds the other attempts of the payments of a cancelled transaction. See journal/cancellation.md."""

from typing import NamedTuple, Self

from ._attempt import PaymentTerms, decode_attempt, list_terms
from ._history import scan_lane
from ._lane_index import hash_row
from ._nodes import NodePool
from ._shared_lane import MAX_HEAD_LENGTH, LaneHead, fetch_lane_head
from .errors import UnresolvedError
from .genesis import Genesis
from .status import TransactionStatus
from .transaction import Transaction


class Attempt(NamedTuple):
    """The parts of a transaction in a shared lane that identify its payments."""

    id: str
    sequence: int
    nonce: int | None
    terms: list[PaymentTerms]

    @classmethod
    def from_transaction(cls, transaction: Transaction, terms: list[PaymentTerms]) -> Self:
        return cls(transaction.id, transaction.sequence, transaction.nonce, terms)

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
    lane, sequence, prefix = cancellation.lane, cancellation.sequence, f"transaction {outcome.id} never moves funds"
    head = fetch_lane_head(pool, address, lane)
    if current_height is None or head.final_height < current_height or head.next_sequence <= sequence:
        cause = "no node with advancing finality shows whether another attempt has made its payment"
        raise UnresolvedError(f"{prefix}, but {cause}; repeat the cancellation", [outcome], [])
    attempts = list_pending_attempts(head, pool.genesis)
    # The target's signer has read the lane up to the pending transactions, which were fewer than `MAX_HEAD_LENGTH`.
    first_sequence = max(0, sequence - (MAX_HEAD_LENGTH - 1))
    for event in scan_lane(pool, address, lane, range(first_sequence, head.next_sequence), 0):
        nonce = None if event["nonce"] is None else int(event["nonce"])
        attempt = Attempt(event["id"], event["sequence"], nonce, list_terms(event["transfers"]))
        if attempt.id == outcome.id:
            target = attempt
        elif event["status"] == "final":
            attempts.append(attempt)
    if other := next((attempt for attempt in attempts if attempt.may_share_payment(sequence, target)), None):
        message = (
            f"{prefix}, but the final or pending transaction {other.id} may be another attempt of the same payment; "
            "look up the payment's reference with `find_transfers`"
        )
        raise UnresolvedError(message, [outcome], [])
