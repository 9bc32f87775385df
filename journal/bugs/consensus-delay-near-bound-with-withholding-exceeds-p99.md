# A delay of 1.8 s beside a `withhold` attacker exceeds a p99 of 60 s

Found by an independent, model-run test of real nodes. Fixed by [re-election](../re-election.md).

**Symptom.** Twelve nodes, a 25% `withhold` attacker, and a sudden delay of 1.8 s per link:

| Nodes | Code | Transfers/s | p99 | Longest stall |
|---|---|---|---|---|
| Real, two runs | `90db418` | 4,000 | 63 and 56 s | 47 and 44 s |
| Real, before the [fix of the repeated stall](consensus-steady-delay-repeats-stall.md) | `512391a` | 4,000 | 118 s | 101 s |
| Real, no attacker | `90db418` | 4,000 | 37 s | 22 s |
| Simulated, seed 11 | `7a6b1a7` | 100 | 74 s | 58 s |
| Simulated, the other seeds of 1 to 16 | `7a6b1a7` | 100 | 34 to 55 s | 18 to 39 s |
| Simulated, no attacker, 16 seeds | `7a6b1a7` | 100 | 20 s | 7 s |

**Cause.** A stall of 20 s preceded backoff. Each height that the attacker then led cost a timeout of 5 s, its commit and a contest, and it led a quarter of them.

**Test.** `a_delay_near_the_bound_beside_a_withholding_attacker_keeps_the_p99_within_a_minute` fails with drawn leaders.
