# A delay of 1.8 s beside a `withhold` attacker exceeds a p99 of 60 s

Found by an independent, model-run test of real nodes. Open.

**Symptom.** Twelve nodes, a 25% `withhold` attacker, and a sudden delay of 1.8 s per link:

| Nodes | Code | Transfers/s | p99 | Longest stall |
|---|---|---|---|---|
| Real, two runs | `90db418` | 4,000 | 63 and 56 s | 47 and 44 s |
| Real, before the [fix of the repeated stall](consensus-steady-delay-repeats-stall.md) | `512391a` | 4,000 | 118 s | 101 s |
| Real, no attacker | `90db418` | 4,000 | 37 s | 22 s |
| Simulated, seed 11 | `7a6b1a7` | 100 | 74 s | 58 s |
| Simulated, the other seeds of 1 to 16 | `7a6b1a7` | 100 | 34 to 55 s | 18 to 39 s |
| Simulated, no attacker, 16 seeds | `7a6b1a7` | 100 | 20 s | 7 s |

**Cause.** Not found. Most of each real stall lies after all nodes have entered backoff. The real runs had a load average of 35 to 70 on 32 cores, so CPU starvation may have added to them.
The simulator exceeds the limit without it, and without any node reporting `delay_exceeded`. No fix was tried.

**Test.** `a_delay_near_the_bound_beside_a_withholding_attacker_keeps_the_p99_within_a_minute` is expected to fail.
