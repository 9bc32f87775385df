# A node that returns by a snapshot can stay `syncing` at 80% of the hash rate (open)

Found on real nodes by an independent, model-run test of the operator's tools.

**Symptom.** One of five equal founders was down for 450 of a window's 576 heights, and returned by a snapshot while another was down. It stayed `syncing` for about three epochs
while the others finalized, and logged no cause. With the other founder running, or without pruning, it was ready within 10 s.

**Cause.** An epoch proof does not show how much work its window lacked, so the node counts all of it as lost, and a boundary without the other founder can have a rival.
Rule F1 then needs `majority`. The work lost in the node's own absence raises that above the weight that signs: 82% against 78% (simulated).

**Why the stall stays.** The peers have measured each epoch's work, and know that the attacker cannot have certified a rival of that boundary. The returning node has only the proofs and the snapshot.
A branch on which an attacker gained weight in an outage has such proofs too, and its signers are a quorum of its own table. Only `majority` tells the two apart: signers with over half of the honest hash rate
sign on one history. The three peers have 60% of the hash rate, and 25% may be the attacker's. That leaves 35% of the honest 75%. The node's own weight does not cover the rest and the margin `δ`.

**Failed attempt.** With the skipped boundaries taken as unique, the node finalizes. But then `an_attacker_that_gained_a_third_in_an_outage_finalizes_neither_side_of_a_partition` fails: a restarted node finalizes one side.

**Not attempted.** A trusted disk knows that its own key signed no rival, so the node could count its hash rate as honest. That changes rule F1 and its proof, and helps no joiner.

**Fix of the log.** A resumed node whose finality has stalled logs the commit share that it requires and the participating share, whenever the latter is too low.
This one rule replaces the line for a [key with two thirds](operator-upgrade-stops-finality-beside-dominant-key.md).

**Tests.** `a_syncing_node_states_the_commit_share_that_the_participating_weight_misses` also shows that the other founder's return ends the stall.
`a_node_that_returns_by_a_snapshot_finalizes_with_the_signers_that_its_peers_need` is expected to fail.

**Cost.** None.
