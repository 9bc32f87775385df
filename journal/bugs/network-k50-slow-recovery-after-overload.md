# Recovery after an overload of the links exceeds 45 s (reduced, still open)

Found by the project's [benchmark](../overload.md#recovery-at-b7add70) on 64 real nodes: about 55 s after a minute at three times the capacity.
It repeats on 12 real nodes at 5 Mbit/s, where each node has a similar share of the capacity, about 170 transfers/s. Six nodes recovered within 35 s.

**Causes.**

1. A node whose queue was not full accepted a whole request. Refused clients had collected 4,096 transactions by then, which is 24 s of that share,
   so the limit of 5 s did not hold. After the overload, the nodes first sent what the departed generator had left.
2. Most origins then fall idle, and the busiest raise their limits slowly. A log of the releases showed 55 to 80% of the capacity in use for 25 s.

**Fix**, of the first. For 10 s after its queue was full, a node accepts of one request only what it has released in about 5 s, and at least 64 KiB.
It refuses the rest as `overloaded`, which keeps each lane in order. The queue is also full again without a backlog of 1 s.

**Results.** Real: 12 nodes in three emulated regions at 5 Mbit/s, on one 32-core machine with a load average of 20 to 120. A steady 850/s, and another
4,900/s for a minute. Recovery is the time until the steady load's p99 stays under 10 s. One number per run. Only the first two rows are release builds.

| Version | `ACCELERATION_TIME` | Final per second in the overload | Recovery (s) |
|---|---|---|---|
| `4a90aa5` | 7 s | 2,040 | 55 |
| `221ebcd` | 5 s | 2,010 | 60 |
| Without the fix | 5 s | 2,010 | 60 |
| Without the fix | 7 s | 1,910 | Over 65 |
| With the fix (kept) | 5 s | 1,950, 2,080 | 45, 30 |
| With the fix | 7 s | 2,290, 2,110 | 30, 40 |

With the fix, the usual p99 of about 3 s returned only after 45 to 60 s. It was not run on 64 nodes, or with clients that share the cap.

In three simultaneous pairs, 5 s settled 2 to 9% less than 7 s (six nodes: 2,710/s at `221ebcd`, 2,850/s at `4a90aa5`). Repeated runs differ about as much.
A return to 7 s was tried and dropped: origins then recover too slowly from a low bandwidth, and `loss_and_low_bandwidth_cost_time_until_they_end` fails.

**Later runs.** The same real setup with release builds, one run per seed of the load, at a load average of 55 to 80: `8316ec6` recovered in 30, 10, 25, 20 and 40 s.
`c5a38ba` took 20 and 40 s with the seeds of the 10 and the 25 s. So neither exceeded the limit there, and the seed matters as much as the version.

**The second cause.** With clients that never change their node, the simulated recovery takes 97 s. Most nodes count as congested for over 20 s after the overload, and the
busiest one has a backlog of up to 59 s while others have emptied their queues. Limits rise and fall by factors, so unequal ones do not converge. Three changes were tried and dropped:

| Change to the allowance | Simulated recovery (s) |
|---|---|
| The limit also rises by 10 bytes a second | 84 |
| It is at least 1/128 of the queue | 96 |
| It does not decay below 1/64 of the queue | 92 |

A later attempt started from 94 s. The clients then hold about 25,000 transactions. The links carry at most 1,130/s, of which the steady load takes 550, so 45 s need their peak rate throughout (computed). They average 880/s.
Releasing 30% instead of 5% during congestion gave 87 s, a growth that rises with the node's backlog 84 s, and at most five times the base growth 69 s. None was kept: the last delays the return to full rate after any congestion.

**Tests.** `the_queues_drain_soon_after_an_overload_with_large_requests`: 12 simulated seconds instead of 33, with 7 s. The expected failure is
`the_clients_of_the_busiest_nodes_recover_within_45_seconds_of_an_overload`, whose clients never change their node.

**Cost.** During an overload, a large request takes more attempts, each with a status per transaction.
