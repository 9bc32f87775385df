# A follower of a rival recovery could not rejoin with a checkpoint

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** The emptied node stayed at height 0, and `recovery begin --abandon` timed out.
- **Cause.** The promise kept sync from the checkpoint. A node below its checkpoint has no engine, which alone could change the promise.
- **Fix.** Without an engine, the node adds the abandoned hashes to the promise itself. `recovery status` names the recovery that binds the key.
- **Cost.** Such a node makes no pledge, as the command's output says.
- **Test.** `a_node_below_its_checkpoint_abandons_a_recovery_durably`.
