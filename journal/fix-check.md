# Checking the fixes since `1e56fed8`

## What they cost

Release builds took turns on an otherwise idle machine with 32 cores. The latency is that of
`scripts/measure_latency.py BINARY region-killed --nodes 16 --no-history`: 10,000 transfers/s with bursts, and a region killed in a burst.

| Load | Build | p99 of the worst minute, s | p50, s |
|---|---|---|---|
| 90 s | `1e56fed8` | 3.11, 3.18, 3.19 | 2.60 to 2.62 |
| | `e004eb84` | 3.26, 3.47, 3.24 | 2.59 to 2.61 |
| 60 s | `1e56fed8` | 3.04, 3.05, 5.50, 3.05 | 2.57 to 2.59 |
| | `57bce06c` | 2.96, 3.43, 3.23, 3.32 | 2.55 to 2.59 |

The median p99 rose by 2% and 7%. The longest stall was 0.6 to 1.0 s, against 0.5 to 0.8 s and once 2.2 s. The cause
was not examined, and the fixes were not timed apart. The nodes' CPU time did not rise.

`scripts/time_pay.py --mode csv --mode draft`, 200,000 rows, three runs:

| Step, s | `1e56fed8` | `e004eb84` |
|---|---|---|
| `pay` | 8.6 to 8.9 | 8.8 to 9.0 |
| Its repetition | 2.4 to 2.6 | 2.7 to 3.0 |
| Preparing a draft | 108.7 to 109.7 | 108.2 to 109.2 |
| `draft sign`, which now searches by reference | 1.0 to 1.3 | 2.1 to 2.5 |
| Paying the draft | 10.1 to 11.8 | 10.3 to 10.7 |

Preparing a draft uses only about 13 s of CPU time in both builds. What it waits for was not examined.

The fixes at the limits, with the same commands, 60 s of load and three runs each:

| Build | p99 of the worst minute, s | Cores per node | `pay`, s | Its repetition, s |
|---|---|---|---|---|
| `3123b573` | 3.23, 3.18, 3.29 | 0.51 to 0.61 | 10.8 to 11.1 | 2.3 to 2.5 |
| `1b097ba4` | 3.28, 3.13, 3.19 | 0.52 to 0.53 | 10.7 to 11.1 | 2.4 to 2.7 |

No difference exceeds the range of the runs. `load` sends no [lock](invoice-locks.md), so the latency lacks that cost. `pay` ran once per devnet here, so its time is not comparable with the table above.

Through the clients, on four nodes, with the locks and three runs each. The gateway (`scripts/measure_gateway.py http2 --seconds 15`) and the Rust SDK paid 10,000/s each, and Python sent 50,000 keyed transfers with references in one call:

| Build | The gateway's p99, s | The Rust SDK's p99, s | Python, s |
|---|---|---|---|
| `3123b573` | 2.47 to 2.49 | 2.44 to 2.47 | 6.9 to 7.6 |
| `1f9718f1` | 2.47 to 2.49 | 2.44 to 2.47 | 6.8 to 7.3 |

So the slowdown of Python [on a busy machine](invoice-locks.md#cost) did not repeat on a quiet one.

## The reproductions

An independent, model-run test ran the 117 reproductions of the bugs of `1e56fed8` once, on `baf9ea82`.

| Result | Count |
|---|---|
| Passes | 94 |
| Passes with `--offline` added to `draft sign` | 5 |
| Inconclusive: the node now disconnects the mock peer, and `draft decide` refuses a missing instruction | 2 |
| Fails, and is a known issue with a test | 16 |

## Clients' records

Another ran its own checker of clients' requests in eight runs with kills, pauses and partitions, on `295ed5cd` and `e5073f05`. No payment was lost or doubled.
The checker was adapted to the new rules for totals, cancellations and policy changes, and still detected 12 of 12 corrupted records.
In one run, a node that had been paused for 18 s gave outdated answers without a `withheld_reason` for 2.4 s. That did not repeat in 36 pauses, and [its cause](bugs/records-paused-node-omits-withheld-reason.md) is fixed.

On `bae493cb`, another independent, model-run test repeated those 117 reproductions. 105 passed, and 10 passed in a copy that was adapted to a deliberate refusal. One was inconclusive, and the one of camt.053's rewards failed.
Of 73 reproductions of later finds, 68 passed, 3 passed in an adapted copy, one was inconclusive, and [one that only the manual answers](bugs/operations-checkpoint-hash-leaves-joiner-syncing.md) failed.

## The upgrade

In one independent, model-run test of `8f245c61`, four nodes of `1e56fed8` were upgraded one by one, and then activated block version 5. Seven clients of that release made 575 payments meanwhile.
None settled twice, also after the new client had repeated them, and all balances were exact. Drafts, archives and receipts were not part of it.

## What the fixes broke

Independent tests of the fixes found 38 bugs, in the fixes and beside them. The rule that binds a key to its recoveries needed three passes. The check of unread columns needed four, and its
corrections kept trading a false refusal for an early payment or the reverse.
