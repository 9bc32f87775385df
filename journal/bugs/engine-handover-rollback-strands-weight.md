# Going back from a key replacement left the weight with the abandoned key

Found by an independent, model-run test of the consensus engine.

**Symptom.** Two of four signers exchanged the two key settings in the epoch of their handover. `is_handover_pending` was false at once, and
they removed `previous_key_file`. At the boundary their weight moved to the abandoned keys, and finality stopped.

**Cause.** The node compared only its two keys' weights in the current table. It never read the handovers that the chain already held.

**Fix.** While the chain hands the signing key's weight to any key but `key_file`, the node puts a handover to `key_file` into its blocks,
also without `previous_key_file`. A handover from a key to itself replaces the earlier one, as the chain rules always allowed.
`is_handover_pending` stays true until that block is stored.

**Test.** `crates/nilvara-consensus/tests/engine/handover.rs`.

**Cost.** None.

**Remains.** The votes that the node mined for the abandoned key stay that key's, and age out. They are at most one epoch of the node's
window.
