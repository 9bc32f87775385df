# A waiting joiner stayed `syncing` after a restart with a recent checkpoint

A lead of an independent, model-run test, reproduced on simulated engines.

**Symptom.** At a quarter of the genesis rate, a joiner waited for over 30 signer windows. A recent `consensus.checkpoint`, which the manual advises, changed nothing.

**Cause.** The engine kept its stored reference rate. That falls only at replayed boundaries up to the checkpoint, and the engine's snapshot was already above those.

**Fix.** A node without a final block discards its stored rates if its checkpoint is above them, and derives them as a new node does. Its signing limits stay.
The first form [lowered the rates too far](consensus-stale-checkpoint-discards-reference-rate.md) with a stale checkpoint.

**Rejected.** Lowering the stored rate by the windows up to the checkpoint. It may have risen in one of the last of them, and would fall too far.

**Test.** `a_waiting_joiner_finalizes_after_a_restart_with_a_recent_checkpoint` fails without the fix. It also shows that a restart without a checkpoint, or with an old one, finalizes nothing.

**Cost.** Such a node estimates the past epochs' work from their boundaries, like any joiner. Its anchors can have earned it weight, and it then needs 41% of the reference rate instead of 30%.
