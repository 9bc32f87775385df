# Recovery from a partition beside an attacker exceeded 45 s

Found by a model-run test of real nodes with 25 Mbit/s, a 25% `combined` attacker and a 40 s partition. p99 stayed under 10 s after 75, 10 and 40 s,
against 5 to 35 s at `4a90aa5`. The [payload limit](network-k37-slow-quorum-stalls.md) was suspected.

Both comparisons have 4,000 transfers/s. The simulated one has seven nodes, and gives the means of 20 seeds of 130 s. The real one has five or seven nodes in four
emulated regions, and builds of opt-level 1 on a 32-core machine with a load average of 14 to 43.

| Version | Simulated: final transfers | Until all nodes finalize again | Real: seconds until p99 stays under 10 s |
|---|---|---|---|
| `4a90aa5` | 502,600 | 7.2 s | 0, 10, 30, 30, 25, 5, 15 |
| `af1f9fb` | 502,800 | 8.8 s | 45, 55, 5, 0 |
| `af1f9fb` without the limit | 501,300 | 9.1 s | 20, 10, 10, 0 |
| With a limit that [ends in a partition](network-payload-limit-outlasts-pause.md#restarts-and-partitions) | 501,600 | 8.9 s | 25, 45, 30, 65, 15, 10, 20, 20 |

The limit does not explain the slow runs. By a log at each new height, no node had one in the run of 45 s, or later than 6 s after the heal in that of 55 s.
It stays: in twelve simulated runs with a slow quorum, the median of the longest stalls is 47 s with it and 107 s without.

The worst simulated seed has a median latency of about 30 s in the first three versions, and the attacker leads over half of its blocks. The attacker's ranks in
backoff are therefore the likely cause. The real runs vary too much to exclude a further regression. The longer fetch timeouts and the stricter vote bound were not compared alone.

## Cause

A trace of each height of simulated seeds 6 and 10 showed that the backlog waits for an honest leader. It is not the links: a full block of 125,840 transfers took 2.4 to 3 s.
The partition had raised the backoff score to 27, which lasted 27 heights and over 50 s after the heal. In backoff, a height of the attacker takes 4 to 7 s instead of 2 s,
so two or three in a row raise p99 above 10 s even after the backlog has drained.

## Fix

A stall without a quorum is no evidence of long delays. The next commit now restores the earlier score.

| Score after that commit | Simulated median latency for seeds 6 to 13 (s) |
|---|---|
| 27, as before | 30.6, 6.3, 8.0, 6.5, 10.0, 5.5, 5.5, 7.4 |
| 11 | 31.8, 4.7, 6.6, 5.8, 8.0, 4.9, 4.4, 5.8 |
| The earlier one (kept) | 19.3, 4.8, 5.5, 5.6, 6.9, 4.6, 4.0, 4.7 |

Two real runs with five nodes, at a load average of 42, recovered after 0 and 10 s.

**Cost.** An attacker that starts to choose delays at the heal wins some heights until the score has risen again. Seed 6's p99 over the whole run rose from 70 to 78 s.
No rule bounds the attacker's consecutive turns, so a rare draw can still exceed 45 s.

**Tests.** `a_commit_ends_the_backoff_only_if_an_absent_quorum_has_started_it` and `the_backlog_of_a_partition_drains_within_45_seconds_beside_an_attacker_on_slow_links`.
