# A restart during a steady delay repeats the stall

Found by an independent, model-run test of real nodes. Fixed by [view timeouts](../view-timeouts.md) and [immediate commits](../immediate-commit.md).

**Symptom.** Six real nodes with 1.25 s per link: a restart of two stalled finality for 36 s. Beside a 25% `withhold` attacker, a restart of one stalled it for 33 to 57 s in four runs.
Before the [fix of the repeated stall](consensus-steady-delay-repeats-stall.md), these stalls lasted 35 s, and 31 to 41 s. `c5a38ba` was not run.

**Cause** (by traces and reading). The [backoff](../backoff.md) score is not stored, and the link delay raises it only above 11. So a restarted node stays outside backoff until its own timeout of 20 s,
while its peers are in backoff. The quorum needs that node, so its absence and resumption add to the stall.

**Not attempted.** Storing the score changes a stored format. Adopting the peers' score changes rule L5.

**Test.** `a_restart_of_required_signers_during_a_steady_delay_causes_no_repeated_stall` had a stall of 22 s, then 19 s, and now requires under 15 s.
