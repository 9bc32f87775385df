# No node had the chain states of old epochs

**Found by** an independent, model-run test of receipts of version 3.

**Symptom.** Receipts of a healthy `c5a38ba` network whose weight had moved verified at a `signer_risk` of 1, also when fetched again after the upgrade. So did earlier receipts from a joiner.

**Cause.** A node copied states only from its two snapshots, and only when a block became final.

**Fix.** A node writes the last state of each epoch that its engine passes. One with `storage.replay_history` so has all of them.

**Test.** `tests/test_epoch_states.py`.

**Cost.** The storage thread writes one more file per epoch.

**What remains.** An old receipt must be fetched again, since its headers equal those of a network with hidden outages. A node that joins by a snapshot has no earlier states, and no peer message carries them.
Adding one was not attempted. `a_node_that_joined_by_a_later_snapshot_proves_the_risk_of_a_healthy_network` is expected to fail.
