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

    @classmethod
    def from_json(cls, view: Json, native: Currency) -> Self:
        fee, currency_reserve = (native.to_major_units(view[name]) for name in ("operation_fee", "currency_reserve"))
        pools = (PoolUsage.from_json(view[name], native) for name in ("accounts", "balances", "sender_cells"))
        return cls(fee, currency_reserve, *pools)
