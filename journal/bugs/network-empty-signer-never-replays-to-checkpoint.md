# An empty signer never reached its checkpoint

Found by an independent, model-run test of the fixes of the sync.

**Symptom.** A signer without data, whose checkpoint lay above the last snapshot, stayed at height 0. A network that needed it stalled.

**Cause.** It waited for a snapshot that contains the checkpoint.

**Fix.** It replays to the checkpoint once the network has stalled. `operator-checkpoint-disables-replay-history.md` has the design and its cost.

**Test.** `a_node_replays_to_its_checkpoint_if_configured_or_if_no_snapshot_contains_it`.
