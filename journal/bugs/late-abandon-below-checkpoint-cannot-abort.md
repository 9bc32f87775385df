# Below its checkpoint, a node could not undo `begin --abandon`

- **Found by** an independent, model-run test of the fix for [joining with a promise](forks-promise-deadlocks-checkpoint-join.md), which had caused it. The node stayed at height 0.
- **Cause.** Without an engine, the node executed `begin --abandon`, but not `abort`.
- **Fix.** It executes both.
- **Cost.** No change of a format. It was not timed.
- **Test.** `a_node_below_its_checkpoint_abandons_a_recovery_durably`.
