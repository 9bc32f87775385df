# A rise of the delay stalls finality once

Found by an independent, model-run test of real nodes. Fixed by [measured view timeouts](../view-timeouts.md).

**Symptom.** After the delay per link has risen to 1 s, 1.25 s or 1.5 s, five real nodes finalize nothing for 21, 21 or 25 s (one run each). Simulated at 1.25 s: 23 to 24 s in four seeds.

**Cause.** Outside [backoff](../backoff.md), worse leaders are due before the best block arrives, so heights are prepared but not committed. Only the timeout of 20 s ends that.
The [fix of the repeated stall](consensus-steady-delay-repeats-stall.md) prolongs backoff, but does not start it.

**Test.** `a_delay_increase_within_the_bound_causes_no_stall` had a stall of 26 s without the fix.
