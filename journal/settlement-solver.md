# The settlement solver

## Problem

Brokers fund only their net debits, so most trades can settle only together. If one broker pays in nothing, a node has to find a subset
that leaves no balance negative. The best one is an integer program. The goal is 95% of the bound of its linear relaxation for 200,000 trades, in well under a
second, without exchange rates, which the ledger lacks.

## Design

`nilvara-netting` assumes that everything settles, and removes debits of negative *positions*, which are pairs of an account and an asset.

1. It first drops each debit that exceeds its payer's balance and all possible credits together.
2. For a negative position, it compares the 64 debits nearest to the deficit. A removal costs more if it overshoots or makes another position negative, and less if the payer's price was bad.
3. It then adds what is funded alone, and repeats all of this on the rest, up to four times.
4. With a size limit, it sorts the solution by size, and runs the same search on successive chunks.

A stranger's instruction can only add a credit, and only negative positions lose debits. So infeasible instructions never displace a feasible set of other payers.

## Measurements

`scripts/compare_netting.py` runs the algorithms in one process, without nodes, verifies each set, and computes the bound with HiGHS. `scripts/netting_workload.py` draws 200,000 trades
among 300 brokers in 12 currencies. The largest broker is a party to 30% of the value, and net debits are 10 to 11% of both legs' value. Times are for one core of a shared, saturated AMD EPYC VM.

The constants were tuned on seed 1 and on the tests' smaller workload. Of the seeds below, 201, 207 and 210 were also used to check the search budget, and the others for nothing.
Figures are percentages of the bound.

| Case | Seeds | Bound, % of gross | Gross settlement | Remove the latest debit | Solver | Its time, s | Sets of 65,536 | Those, with pay-ins in 10 stages |
|---|---|---|---|---|---|---|---|---|
| All pay in | 206 | 100 | 90.8 | 100 | 100 | 0.08 | 100 | 100 |
| The largest pays nothing | 201 to 205 | 99.4 to 99.6 | 61.0 to 62.0 | 56.3 to 58.3 | 98.9 to 99.6 | 0.09 to 0.13 | 99.1 to 99.5 | 98.0 to 99.3 |
| Also prices within 0.003%, not 0.3% | 208 | 99.4 | 61.3 | 57.2 | 99.0 | 0.12 | 98.9 | 98.9 |
| Also identical prices | 209 | 99.4 | 60.9 | 56.4 | **69.6** | 0.74 | 69.7 | 65.8 |
| The ten largest pay nothing | 207 | 97.4 | 22.7 | 14.5 | 96.1 | 0.18 | 95.8 | 89.4 |
| All pay in half | 210 | 93.2 | 78.9 | 54.2 | 93.8 | 0.20 | 94.1 | 87.3 |

The two baselines take under 0.1 s. While most pay-ins are missing, one call of the solver takes about 0.5 to 1 s.

The test `infeasible_instructions_displace_no_feasible_ones` has four kinds of spam. With a larger count, all 2,000 feasible trades still settled:

| Spam | 250,000, s | A million, s |
|---|---|---|
| One account without funds | 0.10 | 0.4 to 0.5 |
| A chain of accounts | 0.25 | 1.9 |
| Two accounts whose mutual payments hide an unfunded leg | 0.44 | 3.5 to 3.6 |
| A ring of 999 such accounts | 0.52 | 4.6 to 5.3 |

The work is bounded by 4 rounds of `n log n` steps, but four times the input took 4 to 10 times as long. Cache misses are the likely cause, which was not profiled.

## Restoring removed trades

The tables above are for the first version, which only removed. With 10,000 trades and a defaulter it sometimes settled two thirds of the bound. The guess was that the relaxation is loose with three trades per balance.
It is not: HiGHS found an integer solution with 99.6% of the bound for that seed (`compare_netting.py --integer-seconds`). The solver had lost all trades of the defaulter, because each removal overshoots, and so passes a deficit to another currency until none is left.

A negative position may now also restore a removed credit. So the search can swap trades without losing their volume. Each move of a trade makes its next one dearer, up to 16 moves, and restoring ends after 50,000 moves in all.
Percentages of the bound, for seeds that were not used for tuning:

| Trades, case | Seeds | Only removing | Also restoring | HiGHS, limited to 150 s |
|---|---|---|---|---|
| 10,000, one defaulter | 301 to 306 | 98.5, 95.2, 93.2, **60.7**, **55.0**, 96.5 | 99.5, 99.0, 98.6, 98.3, 96.1, 99.0 | 100.0, 99.9, 99.8, 91.4, 99.0, 99.7 |
| 200,000, one defaulter | 311 | 99.3 | 99.6 | |
| 200,000, ten defaulters | 312 | 97.1 | 98.2 | |
| 200,000, all pay in half | 313 | 93.2 | 94.9 | |

The small books take 5 to 30 ms, and the large ones 0.14 to 0.34 s instead of 0.07 to 0.18 s. Of the eight tuning seeds with 10,000 trades, the worst has 90.8% of the bound, and one run on real nodes had 93.6%.

| Tried on the tuning seeds | Result |
|---|---|
| At most 4 moves per trade, not 16 | Still loses the defaulter's trades on some seeds |
| A price weight of 0.4, not 0.6 | Up to 1 point better on small books, but 79% of the gross value instead of 95% with ten defaulters |
| Penalties that grow for positions which are often negative | Better on half of the seeds, and up to 9 points worse on others |
| Comparing 400 moves, not 64 | No consistent gain |
| Ending the rounds once one selects under 1/16 of the rest | Kept. With half of the brokers unfunded, a search fell from 2.9 to 0.9 s on a saturated machine, with the same result |

## Identical prices

Restoring does not help if all positions of a broker must end at exactly 0. The case that occurs in practice is a broker that passes each trade on. A last stage therefore joins two trades whose legs cancel for one account into one trade between the other two parties.
With 20 unhedged trades beside the pairs, the test's share rose from 67% to over 95% of the gross value. Searching the pairs without the other remaining trades gave 93%. Trades that offset each other only in larger groups remain a subset-sum problem.

For an account with many trades, a further stage solves the subset sum in each pair of its assets. It removes the largest trades within the imbalance, and then one trade of each direction whose difference is the rest.
It fixes those groups, and searches again. If a counterparty cannot fund its part, the next round leaves it out. Percentages of the gross value, for 200,000 trades at identical prices:

| Stage | All pay-ins at once, seeds 209 and 214 | In 10 stages | Time of one search, s |
|---|---|---|---|
| None (seed 209, from above) | 69 | 65 | 0.74 |
| Up to 3 rounds | 91.8, 90.7 | 65.7, 65.7 | 0.8 to 1.1 |
| **Up to 16 in a short book** | 91.8, 90.7 | 87.7, 87.7 | 0.9 to 1.3 |

The load average was about 90. The rest is probably the imbalance of each pair, which only cycles through three assets could use. Choosing the result with more trades made one of the tests' books worse, so the larger relative size decides.

## Restarts

A book of up to 20,000 trades that loses 5 to 25% of them is searched again with price weights of 0.4 and 0.24. With 10,000 trades and a defaulter, in percent of the bound:

| Searches | Worst of seeds 1 to 16 | Worst of seeds 401 to 430, not used for tuning | Longest time, s |
|---|---|---|---|
| One | 90.8 | 95.1 | 0.17 |
| Three, always | 96.6 | | 1.25 |
| Eight, also with other weights of deficits | 97.3 | | 1.5 |
| **Three, after such a loss** | | 96.2 | 0.49 |

Times are from the five or six worst seeds, on a saturated machine. Pay-ins in 10 stages still give only about 80 to 97%. The tail of 16.3 s in three regions was not examined.

## What each part gains

Percentages of the gross value on seed 1, with a linear price factor that has since become exponential:

| Variant | 1 defaulter | 3 | 10 | All pay in half |
|---|---|---|---|---|
| All parts | 98.9 | 97.6 | 92.9 | 87.3 |
| Without the price factor | 69.3 | 47.9 | 40.2 | 87.7 |
| Without the cost of new deficits | 96.1 | 91.5 | 79.0 | 80.5 |
| 8 debits compared, not 64 | 98.2 | 95.6 | 91.8 | 86.7 |
| One round | 98.9 | 97.6 | 83.0 | 86.5 |
| Starting from 100 primal-dual iterations on the relaxation | 98.9 | 98.0 | 93.7 | 88.5 |

## Failures and wrong guesses

- **The first version ignored prices, and reached 99.2% of the bound on seed 1 by luck.** The positions of a broker without funds sum to its trading gain. If that is negative or tiny, each removal
  moves the deficit to another currency, until all its trades are gone. Removing its worst prices first raises the gain. At identical prices there is none, and
  every position has to net to exactly 0. That subset-sum problem is a known issue.
- **The relaxation was expected to fix that, and did not**: without rates it cannot see the gain. With the price factor it adds about one point for 0.15 s, so it was dropped.
- A linear price factor left one of 30 small workloads at 92% of the gross value. With the exponential one, the worst is 95.9%, and the best lose 0.4 points.
- The ring of spam first took 12 to 16 s. Narrowing the search at positions that have lost a third of their debits fixed that, but left two of those 30 workloads at 80%.
  So it starts only after 50,000 removals. Spam can trigger it, and then lowers the result for a broker without funds.
- **A small size limit was thought to be free**, as the rest of a feasible set stays feasible. Sets of 16,384 lose nothing with one defaulter, but settle only 49% of the bound with ten.
  Splitting one fixed solution gives 49% too: brokers without funds need large atomic sets.
