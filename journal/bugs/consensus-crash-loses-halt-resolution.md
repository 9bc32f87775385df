# A crash could lose the resolution of a halt

An independent, model-run review of the code suspected it. It was reproduced with the node's threads in a test, not on real processes.

**Cause.** The resolution reached the storage queue through the consensus thread, and the blocks of sync directly. With a slow consensus thread, the checkpoint
could be stored first. A node that crashed then stayed halted, because only a node below its checkpoint resolves a conflict.

**Fix.** Sync waits until the resolution is in the storage queue. That costs one message between two threads.

**Test.** `the_resolution_of_a_halt_is_stored_before_the_blocks_up_to_the_checkpoint` failed before the fix.

## Two dismissed leads

- *One certificate below the checkpoint suffices for the resolution.* That is intended. Such a conflict proves a fork below the checkpoint, and the other certificate can be of any
  later epoch of the rival. Requiring both would let old keys halt the node for good with a long branch. `a_checkpoint_resolves_a_conflict_unless_both_certificates_are_above_it` covers both cases.
- *Only the lowest conflict is stored, so its resolution also forgets one above the checkpoint.* That follows from the code, and was not reproduced. The node's stored blocks end below the checkpoint,
  so it has reported nothing that the higher conflict touches. It is then in the position of a joiner: halted peers give it no trusted report and send their evidence, as in
  `a_started_node_that_has_lost_the_evidence_does_not_resume_on_halted_peers_and_gets_it_again`. Storing the higher evidence instead would hide from peers how far down the fork reaches.
