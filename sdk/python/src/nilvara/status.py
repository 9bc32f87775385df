"""What nodes report about transactions."""

from decimal import Decimal
from typing import Literal, NamedTuple, Self

from ._encoding import Json
from .genesis import Genesis
from .transaction import Leg


class Risk(NamedTuple):
    """Bounds on the probability that one final block is reversed. `risk` is the larger of the established ones.

    `vote_risk` assumes `attacker_share` of the hash rate, and is None until the node has established it. `signer_risk`
    assumes `attacker_share` of the reference hash rate over the signer window, and no stolen honest key.
    """

    risk: float
    vote_risk: float | None
    signer_risk: float
    risk_per_day: float
    attacker_share: float
    delay_bound_seconds: float
    largest_key_share: float

    @classmethod
    def from_json(cls, view: Json) -> Self:
        bounds = (view["risk"], view["vote_risk"], view["signer_risk"], view["risk_per_day"])
        assumptions = (view["assumptions"]["attacker_share"], view["assumptions"]["delay_bound_seconds"])
        return cls(*bounds, *assumptions, view["largest_key_share"])

    def __str__(self) -> str:
        vote_risk = "not established" if self.vote_risk is None else f"{self.vote_risk:.1e}"
        return (
            f"risk {self.risk:.1e} per block if attacker share <= {self.attacker_share:g} (votes {vote_risk}; "
            f"signers {self.signer_risk:.1e} if no key is stolen)"
        )


class Position(NamedTuple):
    height: int
    transaction_index: int
    block_hash: str

    @classmethod
    def from_json(cls, view: Json) -> Self:
        return cls(view["height"], view["index"], view["block_hash"])


class TransactionStatus(NamedTuple):
    """`final` and `rejected` are permanent, and have a `position` and a `risk`. All but `final` have a `reason`."""

    id: str
    status: Literal["unknown", "pending", "final", "rejected"]
    reason: str | None
    position: Position | None = None
    risk: Risk | None = None
    # The other transaction that consumed the sequence number. With `unknown`, `id` has lost, is mistyped, or belongs
    # to another network.
    conflicting_id: str | None = None

    @classmethod
    def from_json(cls, view: Json) -> Self:
        fields = (view["id"], view["status"], view["reason"])
        if view["position"] is None:
            return cls(*fields, conflicting_id=view.get("conflicting_id"))
        return cls(*fields, Position.from_json(view["position"]), Risk.from_json(view), view.get("conflicting_id"))

    @property
    def is_final(self) -> bool:
        return self.status == "final"

    @property
    def is_outcome(self) -> bool:
        return self.status in ("final", "rejected")

    def __str__(self) -> str:
        state = f"{self.status} ({self.reason})" if self.reason else self.status
        if self.conflicting_id:
            state += f", replaced by transaction {self.conflicting_id}"
            state += "" if self.is_outcome else " unless its own id is mistyped or from another network"
        return f"{state} at height {self.position.height}, {self.risk}" if self.position else state


class Event(NamedTuple):
    """One transaction of a final block. `cursor` resumes after it. If `outcome` is rejected, no funds moved."""

    cursor: str
    outcome: TransactionStatus
    timestamp_ms: int
    transfers: list[Leg]

    @classmethod
    def from_json(cls, view: Json, genesis: Genesis) -> Self:
        transfers = [Leg.from_json(transfer, genesis) for transfer in view["transfers"]]
        return cls(view["cursor"], TransactionStatus.from_json(view), view["timestamp_ms"], transfers)


class Freshness(NamedTuple):
    """How current a node's answer is. With a `withheld_reason`, other nodes may have later final blocks."""

    final_height: int
    age_seconds: float
    withheld_reason: str | None

    @classmethod
    def from_json(cls, view: Json) -> Self:
        return cls(view["final_height"], view["age_seconds"], view["withheld_reason"])


class Balances(dict[str, Decimal]):
    """Final balances in major units, by currency code."""

    freshness: Freshness

    def __repr__(self) -> str:
        return f"Balances({super().__repr__()}, {self.freshness})"


class ReferenceMatches(NamedTuple):
    """The outcomes with one payment reference, oldest first. Each event has only the matching transfers."""

    events: list[Event]
    freshness: Freshness
