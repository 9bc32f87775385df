"""Queued transfers, trades and holds, as nodes report them."""

from decimal import Decimal
from typing import Literal, NamedTuple, Self

from ._encoding import Json
from .genesis import Genesis
from .transaction import Leg


class Instruction(NamedTuple):
    """`legs` are what it requests, the sender's first. They have not moved funds."""

    sender: str
    payment_id: str
    action: Literal["queued_transfer", "trade", "hold"]
    # `queued` while it is open. In an event, its outcome.
    status: str
    reason: str | None
    not_before_ms: int
    deadline_ms: int
    legs: list[Leg]
    # None in the event that queues it.
    number: int | None
    # The party of a trade that has consented to voiding it.
    void_requested_by: str | None

    @classmethod
    def from_json(cls, view: Json, genesis: Genesis) -> Self:
        fields: Json = {name: view.get(name) for name in cls._fields}
        fields["legs"] = [Leg.from_json(leg, genesis) for leg in view["legs"]]
        return cls(**fields)


class NetPosition(NamedTuple):
    """What an account owes and expects in one currency, in major units."""

    # `outgoing` - `incoming` - `available`, at least 0.
    pay_in: Decimal
    outgoing: Decimal
    # Only in trades.
    incoming: Decimal
    # The balance without holds and the reserve.
    available: Decimal
    held: Decimal
    # The earliest one of the outgoing legs.
    deadline_ms: int | None

    @classmethod
    def from_json(cls, view: Json, genesis: Genesis) -> Self:
        currency = genesis.get_currency(view["asset"])
        amounts = {name: currency.to_major_units(view[name]) for name in cls._fields[:-1]}
        return cls(**amounts, deadline_ms=view["deadline_ms"])


class InstructionPage(NamedTuple):
    """An account's open instructions at `height`. `positions`, by currency, and `instruction_count` cover all pages."""

    positions: dict[str, NetPosition]
    instructions: list[Instruction]
    instruction_count: int
    # None on the last page.
    next_number: int | None
    height: int
    withheld_reason: str | None

    @classmethod
    def from_json(cls, view: Json, genesis: Genesis) -> Self:
        positions = {entry["asset"]: NetPosition.from_json(entry, genesis) for entry in view["positions"]}
        instructions = [Instruction.from_json(entry, genesis) for entry in view["instructions"]]
        return cls(positions, instructions, *(view[name] for name in cls._fields[2:]))
