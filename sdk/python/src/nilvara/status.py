"""What nodes report about transactions."""

from collections.abc import Callable
from decimal import Decimal
from typing import Literal, NamedTuple, Self

from ._encoding import Json
from .genesis import Genesis
from .instruction import Instruction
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
    # If true, the history is unique only if the operators' confirmation of lost signers was true.
    is_after_confirmed_recovery: bool = False
    # What the node has waited for: "delay_bound", "vote_bound" or "certificate".
    finality_level: str = "delay_bound"

    @classmethod
    def from_json(cls, view: Json) -> Self:
        bounds = (view["risk"], view["vote_risk"], view["signer_risk"], view["risk_per_day"])
        assumptions = (view["assumptions"]["attacker_share"], view["assumptions"]["delay_bound_seconds"])
        is_after_recovery = view["assumptions"].get("is_after_confirmed_recovery", False)
        finality_level = view.get("finality_level", "delay_bound")
        return cls(*bounds, *assumptions, view["largest_key_share"], is_after_recovery, finality_level)

    def __str__(self) -> str:
        vote_risk = "not established" if self.vote_risk is None else f"{self.vote_risk:.1e}"
        return (
            f"risk {self.risk:.1e} per block if attacker share <= {self.attacker_share:g} (votes {vote_risk}; "
            f"signers {self.signer_risk:.1e} if no key is stolen)"
        )


class Position(NamedTuple):
    height: int
    transaction_index: int
    # None if the node has the outcome of a payment from a peer, and lacks the block.
    block_hash: str | None

    @classmethod
    def from_json(cls, view: Json) -> Self:
        return cls(view["height"], view["index"], view["block_hash"])


class TransactionStatus(NamedTuple):
    """`final` and `rejected` are permanent, and have a `position` and a `risk`. All but `final` have a `reason`.

    A batch is `final` if any of its payments took effect, so look a payment up by its own id.
    """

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


class PaymentTransactionId(str):
    """A transaction id that also names one payment of its batch, so that `get_receipt` proves only that payment."""

    payment_index: int | None = None


class PaymentStatus(NamedTuple):
    """The state of one payment id. An outcome has a `position` and a `risk`.

    `final` and `cancelled` are permanent. After `rejected` or `expired`, a call with the same key is a new attempt.
    `queued` is an open instruction, which the ledger later settles, cancels or expires.
    """

    payment_id: str
    status: Literal["unknown", "not_found", "pending", "queued", "final", "cancelled", "rejected", "expired"]
    reason: str | None = None
    # The batch of the outcome or of the pending attempt. Its other payments have outcomes of their own.
    transaction_id: str | None = None
    position: Position | None = None
    risk: Risk | None = None
    payment_index: int | None = None
    content_hash: str | None = None
    # The kind of the action in that batch, such as `transfer`, `queued_transfer`, `trade` or `hold`.
    action: str | None = None
    # What a final hold has paid, in minor units.
    posted_amount: int | None = None
    # For the resolution of an instruction, the transaction that has queued it.
    queuing_id: str | None = None
    # The last height at which the sender has signed the id again after this settlement or cancellation.
    reuse_height: int | None = None
    # Whether the node has every later block, so that no `reuse_height` shows that there is none.
    is_reuse_checked: bool = False
    # Whether a gateway's attempt is rejected or has expired, after which no call signs the id again.
    is_closed: bool = False

    @classmethod
    def from_json(cls, view: Json) -> Self:
        if view["position"] is None:
            fields = (view["payment_id"], view["status"], view["reason"], view["transaction_id"])
            return cls(*fields, content_hash=view["content_hash"], is_closed="is_closed" in view)
        position, risk = Position.from_json(view["position"]), Risk.from_json(view)
        amount = int(view["posted_amount"]) if "posted_amount" in view else None
        return cls(
            view["payment_id"],
            view["status"],
            view["reason"],
            view["transaction_id"],
            position,
            risk,
            view["payment_index"],
            view["content_hash"],
            view.get("action"),
            amount,
            view.get("queuing_id"),
            view.get("reuse_height"),
            "is_reuse_checked" in view,
            "is_closed" in view,
        )

    @property
    def id(self) -> str:
        """`transaction_id`, or an empty string."""
        id = PaymentTransactionId(self.transaction_id or "")
        id.payment_index = self.payment_index
        return id

    @property
    def is_final(self) -> bool:
        return self.status == "final"

    @property
    def is_queued(self) -> bool:
        return self.status == "queued"

    @property
    def is_permanent(self) -> bool:
        return self.status in ("final", "cancelled")

    @property
    def is_outcome(self) -> bool:
        return self.status in ("final", "cancelled", "rejected", "expired")

    def withdraw_outcome(self) -> Self:
        return type(self)(self.payment_id, "pending", "halted", self.transaction_id)

    def __str__(self) -> str:
        state = f"{self.status} ({self.reason})" if self.reason not in (None, self.status) else self.status
        return f"{state} at height {self.position.height}, {self.risk}" if self.position else state


PaymentStatusCallback = Callable[[PaymentStatus], object]


class Event(NamedTuple):
    """One transaction of a final block. `cursor` resumes after it. If `outcome` is rejected, no funds moved.

    If it is final, `transfers` has only the settled payments of a batch. `payments` has each outcome.
    """

    cursor: str
    outcome: TransactionStatus
    timestamp_ms: int
    transfers: list[Leg]
    payments: list[PaymentStatus]
    # Those that the transaction has queued, failed to queue, or resolved.
    instructions: list[Instruction]

    @classmethod
    def from_json(cls, view: Json, genesis: Genesis) -> Self:
        transfers = [Leg.from_json(transfer, genesis) for transfer in view["transfers"]]
        outcome = TransactionStatus.from_json(view)
        block = (outcome.id, outcome.position, outcome.risk)
        payments = [
            PaymentStatus(entry["payment_id"], entry["status"], entry["reason"], *block, entry["payment_index"])
            for entry in view.get("payments", [])
        ]
        instructions = [Instruction.from_json(entry, genesis) for entry in view.get("instructions", [])]
        return cls(view["cursor"], outcome, view["timestamp_ms"], transfers, payments, instructions)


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
