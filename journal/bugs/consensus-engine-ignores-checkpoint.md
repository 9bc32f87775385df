# The engine halted on a fork below its checkpoint

Read from the code by an independent, model-run review, and confirmed on simulated engines.

- **Symptom:** A node with `consensus.checkpoint` halted on a rival certificate of that boundary.
- **Cause:** Only sync knew the checkpoint, and the engine compares the certificates of recent heights itself.
- **Fix:** It ignores its peers' certificates of the epochs up to the checkpoint.
- **Test:** `only_a_conflict_above_the_trusted_boundary_halts`.
- **Cost:** None.
