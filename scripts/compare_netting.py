#!/usr/bin/env python3
"""Compares the value that netting algorithms settle with the upper bound of a linear program. It needs scipy.

cargo build --release -p nilvara-netting --example compare_solvers
scripts/compare_netting.py target/release/examples/compare_solvers --seed 11 --defaulters 1
"""

import argparse
import json
import subprocess
import time

from netting_workload import MEDIAN_VALUE, RATES, Workload, generate_workload
from scipy.optimize import Bounds, LinearConstraint, linprog, milp
from scipy.sparse import coo_array, diags_array


def build_constraints(workload: Workload, balances: list[list[int]]) -> tuple[coo_array, list[float]]:
    """Returns the net debit of each position for each trade, and each position's limit."""
    rows, columns, coefficients = [], [], []
    # A variable is a trade's settled value, and a row is in units of value, so all coefficients are near 1 or -1.
    for column, trade in enumerate(workload.trades):
        for payer, payee, asset, amount in trade.legs:
            coefficient = amount / RATES[asset] / trade.value
            rows += [payer * len(RATES) + asset, payee * len(RATES) + asset]
            columns += [column, column]
            coefficients += [coefficient, -coefficient]
    limits = [balance / rate for row in balances for balance, rate in zip(row, RATES, strict=True)]
    return coo_array((coefficients, (rows, columns)), shape=(len(limits), len(workload.trades))), limits


def compute_upper_bound(workload: Workload, balances: list[list[int]]) -> float:
    """Returns the greatest value that could settle with `balances` if every trade were divisible."""
    matrix, limits = build_constraints(workload, balances)
    result = linprog(
        [-1] * len(workload.trades),
        A_ub=matrix,
        b_ub=limits,
        bounds=[(0, trade.value) for trade in workload.trades],
        method="highs-ipm",
    )
    if not result.success:
        raise RuntimeError(f"HiGHS found no optimum: {result.message}")
    return -result.fun


def solve_integer_program(workload: Workload, balances: list[list[int]], max_seconds: float) -> list[int]:
    """Returns the indexes of the best set that HiGHS finds within `max_seconds`."""
    (matrix, limits), values = build_constraints(workload, balances), [trade.value for trade in workload.trades]
    result = milp(
        [-value / MEDIAN_VALUE for value in values],
        constraints=LinearConstraint(matrix @ diags_array(values), ub=limits),
        integrality=1,
        bounds=Bounds(0, 1),
        options={"time_limit": max_seconds},
    )
    if result.x is None:
        raise RuntimeError(f"HiGHS found no set: {result.message}")
    return [index for index, share in enumerate(result.x) if share > 0.5]


def verify_set(workload: Workload, balances: list[list[int]], indexes: list[int]) -> None:
    """Raises `ValueError` if `indexes` has a duplicate, or if its trades make one of `balances` negative."""
    if len(set(indexes)) != len(indexes):
        raise ValueError("the set has a duplicate index")
    for broker, positions in enumerate(workload.compute_net_positions(workload.trades[index] for index in indexes)):
        for asset, position in enumerate(positions):
            if balances[broker][asset] + position < 0:
                raise ValueError(f"the set overdraws asset {asset} of broker {broker}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", help="the example compare_solvers")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trades", type=int, default=200_000)
    parser.add_argument("--brokers", type=int, default=300)
    parser.add_argument("--price-sigma", type=float, default=0.003, help="the relative deviation of prices")
    parser.add_argument("--defaulters", type=int, default=1, help="how many of the largest brokers pay in nothing")
    parser.add_argument("--funding", type=float, default=1.0, help="the share of its net debits that a broker pays in")
    parser.add_argument("--max-count", type=int, default=65_536, help="the size limit of a set in the limited runs")
    parser.add_argument("--no-bound", action="store_true", help="use the gross value as the upper bound")
    parser.add_argument(
        "--integer-seconds", type=float, help="adds the best set that an integer solver finds in this time"
    )
    arguments = parser.parse_args()

    workload = generate_workload(arguments.seed, arguments.trades, arguments.brokers, arguments.price_sigma)
    pay_ins = workload.compute_pay_ins(arguments.defaulters)
    balances = [[round(pay_in * arguments.funding) for pay_in in row] for row in pay_ins]
    gross_value = sum(trade.value for trade in workload.trades)
    funding = sum(balance / rate for row in balances for balance, rate in zip(row, RATES, strict=True))
    bound = gross_value if arguments.no_bound else compute_upper_bound(workload, balances)
    print(f"funding: {funding / (2 * gross_value):.2%} of both legs; bound: {bound / gross_value:.2%} of all trades")

    document = json.dumps([[trade.legs for trade in workload.trades], balances, arguments.max_count])
    output = subprocess.run([arguments.binary], input=document, stdout=subprocess.PIPE, text=True, check=True).stdout
    results = list(map(json.loads, output.splitlines()))
    if arguments.integer_seconds:
        start_time = time.monotonic()
        indexes = solve_integer_program(workload, balances, arguments.integer_seconds)
        results.append({"name": "integer program", "settled": indexes, "seconds": time.monotonic() - start_time})
    for result in results:
        indexes = result["settled"]
        verify_set(workload, balances, indexes)
        share = sum(workload.trades[index].value for index in indexes) / bound
        print(f"{result['name']:<22}{share:8.2%} of the bound{len(indexes):8} trades{result['seconds']:7.3f} s")


if __name__ == "__main__":
    main()
