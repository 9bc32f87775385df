# Choosing k, T and the thetas

The target is a p99 submit-to-final of 15 s at actual delays of 0.3 to 1 s, with at most 512 votes/s. All figures are
computed, with votes at their mean rate and no rival blocks: `cargo run -p nilvara-risk --example compare_profiles`.

Seconds from submission to finality for a transfer that just misses a block, which approximates p99:

| `k` | `T` | Votes/s | Delay 0.35 s | 0.6 s | 1 s | 0.35 s, silent attacker |
|---|---|---|---|---|---|---|
| 512 | 2 s | 256 | 11.6 | 13.9 | 17.7 | 13.0 |
| 1024 | 2 s | 512 | 11.2 | 13.6 | 17.3 | 12.5 |
| 256 | 1 s | 256 | 10.4 | 12.8 | 16.5 | 11.4 |
| **512** | **1 s** | 512 | 10.1 | 12.4 | 16.1 | 11.0 |
| 1024 | 1 s | 1024 | 9.9 | 12.2 | 15.9 | 10.7 |
| 256 | 0.5 s | 512 | 9.5 | 11.8 | 15.6 | 10.2 |
| 128 | 0.25 s | 512 | 9.2 | 11.6 | 15.3 | 9.9 |

The actual delay dominates: each 100 ms costs 0.93 s, and no candidate meets 15 s if every message takes 1 s. The chosen
profile needs a typical delay under 0.88 s. Doubling the vote rate, which looked like the main lever, gains only 0.3 s.
Halving `T` from 2 s gains 1.15 s.

`fast` is `k` = 512 and `T` = 1 s. The next halving gains 0.6 s, but each block costs every node 1,600 signatures from 800
signers, and it makes 42% more blocks at a 0.35 s delay. It pays only if that load adds under 60 ms of delay, which a
formula cannot tell. Likewise, `k` = 256 at 1 s wins if half the vote traffic saves over 35 ms.

`one-block` keeps `k` = 1024. It confirms in 11.6 s at a 0.35 s delay and 14.5 s at 1 s, inside its 15 s interval.
`k` = 2048 would gain 1.0 s.

`tune_thetas` searches two significant digits for the least required support at a delay of `Δ/4`. The optimum is flat:
`fast`'s values lose 0.09 s at a 2 s delay.

| Profile | `start_theta` | `margin_theta` |
|---|---|---|
| `fast` | 0.25 | 0.11 |
| `one-block` | 0.19 | 0.18 |
| `k51` | 0.57 | 0.41 |

## Check against the engine

Simulated with `nilvara_sim::Cluster`: 40 honest nodes, seed 1, uniform delays, no bandwidth or CPU cost, one run of 85
to 226 blocks per cell. Seconds from a block's proposal to its finality, p50 / p99:

| `k` | `T` | Delay 0.1 to 0.6 s | Delay 0.3 to 1 s |
|---|---|---|---|
| 512 | 2 s | 8.7 / 11.2 | 10.7 / 12.7 |
| 256 | 1 s | 8.6 / 10.8 | 10.7 / 12.7 |
| **512** | **1 s** | 8.2 / 10.1 | 10.3 / 13.0 |
| 256 | 0.5 s | 8.2 / 10.8 | 10.3 / 13.1 |
| 1024 | 15 s | 12.4 / 13.2 | 14.4 / 16.2 |
| 51 | 15 s | 33.4 / 42.6 | 36.2 / 44.7 |

The medians are within 0.7 s of the formula. The tail is not: p99 is about 2 s above the median, so the first table is
optimistic. The likely cause is rival honest blocks, whose support reaches 330 to 400 votes at p99 in `fast`. Each such
vote adds 2.2 to the required support. A shorter `T` has more of them, which takes back much of the gain of 0.5 s blocks.
The next lever for p99 is therefore the proposing policy, not the margin.

## With the waiting proposer

Simulated again with the scenarios and the policy of [the proposing policy](proposing-policy.md), one change per row.
The thetas are tuned again for each `k` and `T`. The last four columns are p99 submit-to-final in seconds.

| Change | Final blocks/s | Steady | Burst | `silent` | `cold-block` |
|---|---|---|---|---|---|
| **None** | 0.55 | 10.4 | 15.2 | 11.3 | 19.9 |
| `k` = 256, `T` = 0.5 s | 0.77 | 10.2 | 14.6 | 10.7 | 17.9 |
| `k` = 1024, `T` = 2 s | 0.35 | 11.4 | 16.2 | 12.7 | 21.8 |
| `k` = 256 | 0.55 | 10.8 | 15.6 | 11.8 | 21.9 |
| `k` = 1024 | 0.55 | 10.2 | 14.9 | 11.0 | 20.2 |
| `leader_timeout` 1 s | 0.55 | 10.4 | 15.1 | 11.3 | 21.0 |
| `leader_timeout` 4 s | 0.55 | 10.5 | 15.3 | 11.3 | 22.1 |
| `holdout` 0.5 s | 0.55 | 10.5 | 15.2 | 11.3 | 20.0 |
| `margin_theta` 0.07 | 0.55 | 10.5 | 15.2 | 11.5 | 20.4 |
| `margin_theta` 0.15 | 0.55 | 10.5 | 15.2 | 11.3 | 21.3 |
| `start_theta` 0.15, 0.40 | 0.55 | 10.4, 10.5 | | | |

Nothing changes. No row reaches a p99 of 10 s. `T` = 0.5 s gains 0.2 s at steady load and 0.6 s in a burst, but needs
41% more attestations and 64% more proposed blocks. `k` = 1024 doubles the vote traffic for 0.2 to 0.35 s. The simulator
charges no CPU for either, and on real machines a lack of CPU is what makes a burst slow: about 0.2 s more validation
time would cancel the larger gain. `T` = 0.5 s is the first thing to try on a network with spare CPU.

A `leader_timeout` of 1 s gains at most 0.1 s, also against `censor`. With every delay at `Δ` it raises the blocks per
height from 4.0 to 5.4, and p99 from 35 s to 39 s.

## `vote_theta` in block version 3

Everything above is of `9b2e6f3`. The example now computes rule V, at a delay of 0.25 s and a bound of 1e-9. Seconds from a block's prepare
certificate to its finality, without an attacker / with a silent one:

| `θ` | Lowest hash rate | `fast` | `one-block` | `k51` |
|---|---|---|---|---|
| 0.1 | 39% | 2.0 / 3.3 | 17.0 / 33.9 | 128 / 222 |
| 0.2 | 41% | **2.0 / 2.8** | 16.0 / 31.2 | 72 / 131 |
| 0.3 | 43% | 2.0 / 2.9 | 16.0 / 32.6 | 55 / 103 |
| 0.5 | 48% | 2.0 / 3.4 | 16.5 / 40.1 | **43 / 90** |
| 0.7 | 53% | 2.1 / 4.4 | 19.9 / 54.4 | 41 / 99 |

`one-block` has 0.23, between the two rows that need 990 of its block's 1,024 votes. That margin is within the variance of the previous
block's duration, so some blocks need a few more votes, unless the node has a newer anchor than its prepare. `k51` cannot reach 1e-9 with
one block: it needs 144 votes.
