# A joiner that replayed the history ignored its checkpoint

**Found by** an independent, model-run test of the [joiner's first vote bound](k60-joiner-finalizes-forged-history.md).

**Symptom.** At an eighth of the genesis rate, a joiner with `storage.replay_history` and a recent `consensus.checkpoint` reached the tip, and finalized nothing.

**Cause.** The reference rate fell only up to the height at which the engine started, which is 0 in a replay.

**Fix.** Until the first final block, the rate falls at each boundary [up to the checkpoint](consensus-waiting-joiner-lowers-reference-rate.md), as far as for a node that joins there by a snapshot. The floor for the first final block falls when the chain passes the checkpoint.

**Test.** `a_joiner_of_an_old_network_finalizes_no_history_with_a_quarter_of_the_genesis_rate` now also replays, with and without a checkpoint.

**Cost.** Its first form also lowered the rate above the checkpoint, which the linked entry corrects.

A checkpoint that is set later takes effect [at the restart](consensus-waiting-joiner-ignores-new-checkpoint.md).
