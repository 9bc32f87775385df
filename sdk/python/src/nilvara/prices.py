"""The fee, and the price and the capacity of the state."""

from dataclasses import dataclass
from decimal import Decimal
from typing import Self

from ._encoding import Json
from .genesis import Currency


@dataclass(frozen=True, slots=True)
class PoolUsage:
    """One kind of state. `reserve` is the price of one more, or None once `count` has reached `capacity`."""

    count: int
    capacity: int
    reserve: Decimal | None

    @classmethod
    def from_json(cls, view: Json, native: Currency) -> Self:
        reserve = None if view["reserve"] is None else native.to_major_units(view["reserve"])
        return cls(view["count"], view["capacity"], reserve)


@dataclass(frozen=True, slots=True)
class Prices:
    """Amounts are in major units of the native currency."""

    operation_fee: Decimal
    currency_reserve: Decimal
    accounts: PoolUsage
    balances: PoolUsage
    sender_cells: PoolUsage
    # The price of one payment in the next block. `operation_fee` is its floor.
    base_fee: Decimal

    @classmethod
    def from_json(cls, view: Json, native: Currency) -> Self:
        fee, currency_reserve = (native.to_major_units(view[name]) for name in ("operation_fee", "currency_reserve"))
        names = ("accounts", "balances", "sender_cells")
        accounts, balances, sender_cells = (PoolUsage.from_json(view[name], native) for name in names)
        base_fee = native.to_major_units(view.get("base_fee") or view["operation_fee"])
        return cls(fee, currency_reserve, accounts, balances, sender_cells, base_fee)
