# A node halts on a fork below a checkpoint that it has not reached (open)

Found on real nodes by an independent, model-run test of halts.

**Symptom.** A returning node with the right `consensus.checkpoint` met a peer of an older fork, and halted for good. Its peers continued.

**Cause.** The checkpoint overrides conflicts only once the stored history contains it.

**Not fixed.** Ignoring conflicts until then was rejected on paper: a node on the wrong side never reaches the checkpoint, and would keep answering `final`. A fix must follow
both sides' epoch proofs to the checkpoint before it decides. That was not tried.

**Test.** `a_fork_below_a_checkpoint_that_the_node_has_not_reached_is_ignored` is expected to fail.
