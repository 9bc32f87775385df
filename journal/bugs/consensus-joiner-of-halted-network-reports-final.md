# A node that joined halted peers reported a double-spent payment final

Found on real nodes by an independent, model-run test of halts.

**Symptom.** Within 7 s, a node with an empty disk answered `final` where all its peers answered `halted`.

**Cause.** Peers sent their evidence once per connection. The joiner deferred it to a later epoch, and the snapshot replaced that engine. It then resumed on the halted peers' reports.

**Fix.** A halted node gives no trusted report, and repeats its evidence to a stalled peer at most every `4Δ`. In the reproduction the joiner finalizes nothing, and halts within 14 s (one run).

**Test.** `a_started_node_that_has_lost_the_evidence_does_not_resume_on_halted_peers_and_gets_it_again`.

**Cost.** In a halted network, each node receives up to two certificates a second (computed). Halted weight does not count toward a restart.
