"""The supply of an issued currency, and its audit. Issuing and redeeming are transfers from and to the issuer."""

from decimal import Decimal
from typing import NamedTuple, Self

from ._encoding import Json
from ._history import scan_history
from ._nodes import NodePool
from .genesis import Currency
from .status import Freshness


class Supply(NamedTuple):
    """One issued currency at a final height. Amounts are in major units."""

    # Issued less redeemed, which equals the sum of all holders' balances.
    supply: Decimal
    # The number of accounts that have ever had a balance.
    holder_count: int
    # Up to 4096 of them, in the order of their first credit.
    holders: dict[str, Decimal]
    freshness: Freshness

    @classmethod
    def from_json(cls, view: Json) -> Self:
        convert_amount = Currency.from_name(view["name"]).to_major_units
        holders = {holder["address"]: convert_amount(holder["balance"]) for holder in view["holders"]}
        return cls(convert_amount(view["supply"]), view["holder_count"], holders, Freshness.from_json(view))


class SupplyAudit(NamedTuple):
    """The issuer's history of one currency, from the genesis through the height of `state`."""

    state: Supply
    issued: Decimal
    redeemed: Decimal
    # The supply that the history does not explain. It is 0, unless the genesis has opening balances of the currency.
    opening_supply: Decimal


def fetch_supply(pool: NodePool, name: str, from_index: int = 0) -> Json:
    views = pool.fetch_from_all(f"currencies/{Currency.from_name(name).code}", {"from_index": from_index})
    return max(views, key=lambda view: view["height"])


def audit_supply(pool: NodePool, name: str) -> SupplyAudit:
    view, issued, redeemed = fetch_supply(pool, name), 0, 0
    issuer = view["name"].partition(":")[2]
    for event in scan_history(pool, issuer, 1, view["height"]):
        for leg in event["transfers"]:
            if (event["status"], leg["asset"]) == ("final", view["name"]):
                issued += int(leg["amount"]) * (leg["sender"] == issuer)
                redeemed += int(leg["amount"]) * (leg["recipient"] == issuer)
    totals = issued, redeemed, int(view["supply"]) - issued + redeemed
    return SupplyAudit(Supply.from_json(view), *map(Currency.from_name(name).to_major_units, totals))
