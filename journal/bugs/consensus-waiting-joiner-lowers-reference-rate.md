# A waiting joiner lowered its reference rate with blocks that it had not finalized

**Found by** an independent, model-run test of the [fix for replaying joiners](consensus-replaying-joiner-ignores-checkpoint.md), which caused it. No release has it.

**Symptom.** A waiting joiner's `reference_vote_rate` fell from 31,246 to 26,936 (real nodes). In the engine, joiners with and without a snapshot or a checkpoint
finalized a history with a quarter of the peak hash rate within about 50 signer windows.

**Cause.** Every committed boundary before the first final block lowered the rate. Only the floor from the genesis rate remained, which does not protect a network that has grown.

**Fix.** Only the boundaries up to `consensus.checkpoint` lower it.

**Test.** `a_waiting_joiner_keeps_its_reference_rate_above_its_checkpoint`. The replay case of `a_joiner_of_an_old_network_finalizes_no_history_with_a_quarter_of_the_genesis_rate`
relied on the fall above its checkpoint. It now expects continued finality only with the latest checkpoint.

**Cost.** On a network that has shrunk, a joiner that replays without a recent checkpoint can need `consensus.reference_hash_rate`.

**What remains.** A new node still takes its first rate from the height of its snapshot, [which old keys can choose](k60-joiner-finalizes-forged-history.md).
