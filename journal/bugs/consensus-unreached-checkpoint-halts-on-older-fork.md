# A node halted on a fork below a checkpoint that it had not reached

Found on real nodes by an independent, model-run test of halts.

**Symptom.** A returning node with the right `consensus.checkpoint` met a peer of an older fork, and halted for good. Its peers continued.

**Cause.** The checkpoint counted only once the stored history contained it. For the same reason, a node from before the fork could replay the wrong
branch, or follow its epoch proofs in every attempt.

**Fix.** The node still halts durably, because it may be on the wrong side. It then follows the headers down from the checkpoint. If they lead to its
stored block, the halt ends. A replay towards a checkpoint accepts only those headers, and every second search for the checkpoint relies on one peer, in turn.

Rejected: ignoring the conflict meanwhile, since a node on the wrong side would keep answering `final`. Epoch proofs instead of headers, since leaked keys
can certify the true checkpoint on top of a false branch.

**Tests.** `a_fork_below_a_checkpoint_that_the_node_has_not_reached_is_ignored` was the expected failure. Its driver now removes a resolved conflict.
`only_a_node_on_the_side_of_its_checkpoint_reaches_it_despite_a_fork` and `a_resolved_conflict_is_not_recovered_and_a_higher_one_replaces_it` are new.
They passed without the comparison of the stored block, and without the replay's required headers. These tests fail then:
`a_node_on_another_branch_stays_halted_after_epoch_proofs_have_led_to_its_checkpoint` and `a_replay_towards_the_checkpoint_stores_no_certified_block_of_another_branch`.

**Cost.** One request per 128 heights before a replay towards a checkpoint, or before a halted node's snapshot. The log marks a resolved conflict with
the height `u64::MAX`, and keeps its evidence, so that directory is no longer compacted.

`test_halt_below_an_unreached_checkpoint_ends_on_the_side_of_the_checkpoint` shows it on real nodes, across restarts.
