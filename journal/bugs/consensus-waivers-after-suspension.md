# A brief suspension costs several commits

Found in a measurement of 12 real nodes with 1.8 s on every link. It probably explains the [stall of 42 s](../time-breakdown.md#the-stall-on-slow-links) with `delay_exceeded`, whose run kept no logs.

**Symptom.** The machine was starved for a moment, heartbeats took over `Δ`, and finality stalled for 19 s. Three heights after the suspension had one certificate each and no commit.

**Cause.** A suspended signer says that it does not sign, as does a restarted one that needs waivers (rule R3). So every node waived the next commit, until the heartbeats of the resumed signers had arrived. A suspended node also found its round overdue.

**Fix.** Only signers that have not signed since their start, or have an untrusted disk, count toward an immediate waiver. A suspended node's round is not overdue.

**Cost.** If the quorum needs a restarted signer only because another stays suspended, the waivers come after `3Δ`.

**Test.** `signers_commit_every_height_once_a_brief_excess_of_the_delay_has_ended`.
