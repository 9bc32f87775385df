# A delay within the bound stopped finality at 4,000 transfers/s

Found by an independent, model-run load test of 12 real nodes. With 1.8 s per link, finality stopped for minutes and 64 to 100% of the transfers stayed
pending. A sudden delay of 1 s left a third pending.

**Cause.** Every window was a fixed number of bytes or requests, sized for a round trip of some 100 ms. QUIC spreads its window over one round trip, so at
3.6 s its 384 KiB were a limit of 133 kB/s. The pacer's queue then looked like congestion to the send window, which closed. Fixed timeouts below the round
trip added repeated announcements, changes of tree parents and whole-chunk requests. After a sudden rise, QUIC's controller needed four round trips to
accept the longer path. This is from the code; the changes were measured only together.

**Fix.** Both windows, the request limits and those timeouts grow with the path's round trip above 400 ms. The controller samples the delay at least every
300 ms. The clock offset in delay samples no longer wraps when two uptimes differ by 24.86 days.

**Results.** One run each of 12 real nodes, in a full mesh unless stated, at 4,000 transfers/s, on a machine with a load average of 35 to 140 on 32 cores:

| Delay | Attacker | Load lasts | Pending | p99 | Longest stall |
|---|---|---|---|---|---|
| 1.8 s, steady, before the fix | | 90 s | 100% | | 130 s |
| 1.8 s, steady | | 90 s | 0 | 36 s | 9 s |
| 1 s, sudden | | 90 s | 0 | 19 s | 9 s |
| 1.8 s, steady | 25% `withhold` | 150 s | 0 | 42 s | 17 s |
| 1.8 s, sudden | 25% `withhold` | 150 s | 0 | 40 s | 28 s |
| 0.9 s, sudden, with the default peer count | 25% `withhold` | 120 s | 0 | 32 s | 24 s |
| 1.8 s, steady: the original test | | 180 s | 0 | 29 s | 12 s |

**Tests.** `a_delay_within_the_bound_does_not_limit_the_rate`, `the_window_keeps_its_rate_within_seconds_of_a_longer_path`,
`a_clock_offset_at_the_end_of_its_range_is_no_queue`.

**Cost.** A link that is both long and slow starts with a larger burst. No format changes.
