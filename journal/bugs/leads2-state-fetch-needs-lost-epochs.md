# A node without a snapshot never started if its epoch proofs or its last block were damaged too

Found by the scenario `random-storage`, after a power loss during a restore, and by an independent, model-run test of storage.

**Symptom.** The API stayed down, and the log asked for a peer with a snapshot although one was connected.

**Cause.** A newer snapshot is verified from the stored height's signer table and header. Only the running node repaired the former, and nothing the latter.

**Fix.** The fetch repairs epoch proofs, and start-up first rolls the log back to a readable block. A further seed showed that a rollback into a segment below the pruning bound failed at every start, so it now removes that bound.

**Cost.** The rollback makes the disk untrusted.

**Test.** `test_node_without_a_snapshot_fetches_its_truncated_epoch_proofs_and_last_block` and `the_log_rolls_back_into_a_segment_that_pruning_has_left_on_the_disk`.
