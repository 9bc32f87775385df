"""A seeded workload of uneven currency trades, for measurements of netting. It needs only the standard library."""

import random
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

# Minor units of each currency per unit of value, in descending order of turnover.
RATES = (100, 92, 150, 79, 720, 152, 136, 88, 780, 134, 1050, 1330)
MEDIAN_VALUE = 50_000
# The standard deviation of the logarithm of a trade's value. The largest 1% of the trades have a fifth of the value.
VALUE_SIGMA = 1.5


class Leg(NamedTuple):
    payer: int
    payee: int
    asset: int
    amount: int


class Trade(NamedTuple):
    legs: tuple[Leg, Leg]
    # The value of one leg, in major units of asset 0.
    value: float


@dataclass(frozen=True)
class Workload:
    broker_count: int
    trades: list[Trade]

    def compute_net_positions(self, trades: Iterable[Trade]) -> list[list[int]]:
        """Returns the credits minus the debits of `trades`, by broker and asset."""
        positions = [[0] * len(RATES) for _ in range(self.broker_count)]
        for trade in trades:
            for payer, payee, asset, amount in trade.legs:
                positions[payer][asset] -= amount
                positions[payee][asset] += amount
        return positions

    def compute_pay_ins(self, defaulter_count: int = 0) -> list[list[int]]:
        """Returns the net debits by broker and asset, but zeros for the `defaulter_count` largest brokers."""
        return [
            [max(0, -position) if broker >= defaulter_count else 0 for position in positions]
            for broker, positions in enumerate(self.compute_net_positions(self.trades))
        ]


def generate_workload(
    seed: int, trade_count: int = 200_000, broker_count: int = 300, price_sigma: float = 0.003
) -> Workload:
    """Draws brokers and currencies by Zipf's law, so index 0 is the largest, and values from a log-normal law.

    `price_sigma` is the relative standard deviation of a trade's price around `RATES`.
    """
    generator = random.Random(seed)
    broker_weights = list(accumulate(1 / rank for rank in range(1, broker_count + 1)))
    asset_weights = list(accumulate(1 / rank for rank in range(1, len(RATES) + 1)))

    def draw_distinct_pair(count: int, weights: list[float]) -> tuple[int, int]:
        while True:
            first, second = generator.choices(range(count), cum_weights=weights, k=2)
            if first != second:
                return first, second

    trades = []
    for _ in range(trade_count):
        seller, buyer = draw_distinct_pair(broker_count, broker_weights)
        sold_asset, bought_asset = draw_distinct_pair(len(RATES), asset_weights)
        value = MEDIAN_VALUE * generator.lognormvariate(0, VALUE_SIGMA)
        price = generator.gauss(1, price_sigma)
        sale = Leg(seller, buyer, sold_asset, max(1, round(value * RATES[sold_asset])))
        payment = Leg(buyer, seller, bought_asset, max(1, round(value * price * RATES[bought_asset])))
        trades.append(Trade((sale, payment), value))
    return Workload(broker_count, trades)
