# Recovery from a restart during a stall took up to 29 s

Found by the simulator's [random schedules](../liveness-check.md#random-schedules-k42).

| Cause | Fix | Test |
|---|---|---|
| A slow round trip left part of a clock offset as apparent delay, and the next request was `16Δ` away | A suspended node asks again once the delay has fallen by `Δ/2` | `nodes_with_wrong_clocks_that_restart_during_an_excess_delay_recover_within_15_seconds` |
| The running nodes delayed the four heights that restarted ones need before they commit | They skip that wait once a third of the weight has restarted | `nodes_that_restart_far_above_the_committed_block_recover_within_15_seconds` |

**Cost.** More report requests while an excess delay varies, within the same backoff.

**What remained.** Of the ten known schedules, two still exceeded 15 s, against seven before: 730,203 with 15.8 s, and 730,493 with 26 s. In the second, no block is prepared for 14 s after the nodes
have caught up.

**The last cause.** A trace confirmed rule C7. Nodes with empty disks lacked the 3,336 late votes of an honest block from before the stall, and delayed it for 12 s. Prepares of a third of the weight end that delay,
but they had been sent before those nodes started, and rule L6 repaired only the prepares on the requester's own candidate. It now also sends those on the answering node's. Rule C7 is unchanged.
A change of rule T3 had only moved the failing seeds. With the fix, the slowest of 60 seeds recovers in 13.8 s, against three over 20 s before. `nodes_that_restart_repeatedly_during_a_long_stall_recover_within_15_seconds` fails without it.

**A delayed twin.** At `adc50ceb`, seeds 240 and 279 of 400 took 26.7 and 15.8 s. In the first, a leader with an empty disk proposed a second block at its height. Eight nodes disqualified it. The four empty ones delayed its first block under rule C7,
so they kept to the second, and neither side had a quorum for 12 s. A delayed block now disqualifies its leader too, and that seed takes 12.5 s. Seed 279 is not traced.
The test searched these seeds for its expected failure, which would have taken 12 minutes. It now requires the limit of six seeds.
