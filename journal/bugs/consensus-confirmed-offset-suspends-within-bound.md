# A delay increase within the bound suspended a quorum with a slow clock

Found on real nodes by an independent, model-run test of the [staggered delay fix](consensus-staggered-delay-stays-final.md), which caused it.

**Symptom.** The quorum needed a signer whose clock was 5 s behind. When the delay rose from 0.8 s to 1.6 s, its peers measured 2.3 s and reported `delay_exceeded`, in 4 of 4 runs.

**Cause.** A round trip gives only an upper limit for the delay, here 1.5 s. The monitor took it as the estimate, and suspended on it without measuring again.

**Fix.** If a round trip proves that the clocks differ, the estimate is the lowest delay of a symmetric link. The difference to the upper limit stays presumed.
A delay increase therefore first causes a request, and a round trip above `2Δ` then suspends the node. With correct clocks, no round trip proves an offset.

**Failed attempt.** Lowering the upper limit from `3Δ/4` to `Δ/2` for a proven offset. Four real nodes with four different clocks then stayed final at a delay of 2.25 s, which they measured as 1.8 s.

**Tests.** `a_delay_increase_within_the_bound_suspends_no_quorum_with_a_slow_clock` fails without the fix. `a_presumed_offset_outlasts_a_round_trip_only_within_two_delay_bounds` covers the estimate.

**Cost.** Those nodes notice the delay of 2.25 s one round trip later: 5 s in two real runs. With a wrong clock, `measured_delay_seconds` can be `Δ/4` too low (computed).

**Remained,** until answers [stated their hold time](../delay-monitor.md#the-hold-time). A signer holds a nonce for up to `Δ/2`, so a request [can still fail](history-k74-final-during-excess-delay.md) at a delay above `3Δ/4`.
The reported case still gave `delay_exceeded` in 2 of 3 real runs, in 1 and 5 status samples at one per node and second. The longest intervals without finality
were 26 to 29 s, against 28 to 72 s before and 31 s with correct clocks. `a_held_nonce_leaves_a_slow_clock_within_the_bound_timely` is expected to fail.

**Second failed attempt.** Keeping the presumption after a round trip above `2Δ` while the signer is timely without it. All 4 real runs gave `delay_exceeded`, and two had no finality
for 61 and 70 s. The present rule probably allows the same. Untried: repeat a request at once after a round trip between `2Δ` and `2.5Δ`.
