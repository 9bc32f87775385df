# A steady delay stalls finality every two minutes (open)

Found by an independent, model-run test of five real nodes at 1.5 s per link, which suggested a regression against `c5a38ba`.

**Cause.** Outside [backoff](backoff.md), worse leaders are due before the best block arrives, so heights are prepared but not committed. After 20 s the score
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

**Not tried.** Keeping the score at 8 while the measured delay of most signers exceeds the due time of rank 1. Backoff also lets lagging nodes lead and shrinks
payloads, so that needs the attack campaign and the tests of slow links.

**Test.** `a_steady_delay_within_the_bound_causes_no_repeated_stall`, an expected failure with a stall of 26 s.
