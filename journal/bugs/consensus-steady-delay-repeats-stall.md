# A steady delay stalls finality every two minutes

Found by an independent, model-run test of five real nodes at 1.5 s per link, which suggested a regression against `c5a38ba`.

**Cause.** Outside [backoff](../backoff.md), worse leaders are due before the best block arrives, so heights are prepared but not committed. After 20 s the score
becomes 27, and commits resume. But every win of rank 0 in under `2(Δ + T)` = 4.5 s lowers the score, whatever the delay. So backoff ends after 20 such heights, and the
stall repeats. In a run that logged `is_in_backoff`, the stall began 4 s after the last node had left backoff, and ended 12 s after all had returned to it.

**Measurements.** Five real nodes in a full mesh, 100 transfers/s, release builds. Stalls of at least 19 s, without the one that follows the rise of the delay:

| Delay per link | Runs | `c5a38ba` | `8316ec6` |
|---|---|---|---|
| 1 s | One of 300 s | 3, of 22 s | 3, of 22 to 23 s |
| 1.25 s | One of 300 s | 2, of 19 and 23 s | 2, of 22 and 23 s |
| 1.5 s | Three of 600 s | 6, of 19 to 26 s | 12, of 25 to 27 s |

So `c5a38ba` has the same defect. At 1.5 s a height takes about 4.3 s. Those of `c5a38ba` are slightly slower (about 161 against 169 in a run), and so probably exceed
4.5 s more often, which prolongs backoff. `af1f9fb` behaves like `8316ec6`. The protocol of `9b2e6f3` had no stall over 18 s in three runs at 1.5 s.

**Fix.** While the score is above 11, which only a stall causes, a win of rank 0 adds 1 instead of subtracting 1 if the link delay exceeds `Δ/4`, the due time of rank 1.
The link delay is the smaller of two measurements:

- The heartbeat delay of the median weight. A minority cannot raise it above that of an honest signer.
- Half of the time from the round's start to its certificate, which takes a block and a prepare. Clock offsets, which heartbeats take for delay, do not change it.

So the rule starts no backoff, and an attacker that does not control the honest links cannot use it to prolong one. The [one stall after a rise of the delay](consensus-delay-increase-stalls-once.md) remains, and a [restart repeats it](consensus-restart-under-delay-repeats-stall.md).

Five real nodes at 100 transfers/s, release builds, one run each, on a busy 32-core VM:

| Code | Delay per link | Duration | First stall | Later stalls over 10 s | Backoff ends after the heal in |
|---|---|---|---|---|---|
| `8941fbb` | 1.25 s | 300 s | 20 s | 2, of 23 s | 0.8 s |
| With the fix | 1 s, 1.25 s, 1.5 s | 420 s | 21, 21, 25 s | 0 | 6.8 s |

**Cost.** Simulated, at `8941fbb` with and without the fix. Of the campaign, 117 of the 360 runs were repeated: every attack with seed 0 in every scenario, and with seeds 1 and 2 in `chosen` and
`partition-chosen`. All met their limits, and 110 had the same times, weight and block count. The others have chosen delays. The largest change of a worst run is under `cold-block` in `chosen`:
p99 rose from 20.4 to 21.4 s, and censorship from 15.4 to 17.6 s. Nine runs with links of 2 to 4 Mbit/s had the same times and block counts. So had twelve with the ordinary delays of 800 nodes
and 30 s without commits, beside `combined` or `withhold`.

A network whose median delay stays above `Δ/4` remains in backoff after a stall, even if it is large enough to commit without. There, a leader that sends heartbeats but no block costs 5 s instead of 0.5 s.

**Tests.** `a_steady_delay_within_the_bound_causes_no_repeated_stall` had a stall of 26 s without the fix. `backoff_ends_on_fast_links_despite_a_late_quarter_or_a_clock_offset`
fails with either measurement alone.
