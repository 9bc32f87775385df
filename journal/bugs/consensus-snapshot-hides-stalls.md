# A new or upgraded node missed the weight gained in stalls

Listed as a known issue by the fix for lost work.

**Symptom.** After repeated stalls, a simulated 25% attacker had over a third of the weight. A node that started from a snapshot stated a low `signer_risk`.

**Cause.** It took the skipped epochs' rates from rule C6, which ignores stalls.

**Fix.** It also divides each epoch's work by the time between its boundary headers, and takes the lower rate. The snapshot's vote count, times a lower bound of its unit, is
the work. A median over five boundaries keeps ascending timestamps, and limits a forged one to its neighbours.

**Test.** `signer_risk_covers_the_weight_that_the_attacker_mined_in_stalls_before_a_snapshot`.

**Cost.** A forged boundary raises a joiner's `f` by about one point for a window, or three if it is the newest (computed).

**What remains.** A forged timestamp at either end of the window can hide that epoch's stalls, and no node measures those of the network's first epoch. Each is at most 3 points of weight (computed).
