# A start with a wrong directory made the original untrusted

Found by an independent, model-run test of the operator's tools.

**Symptom.** Two of four signers started with empty directories, signed nothing, and returned to their originals. Finality never resumed.

**Cause.** The engine stores its state at an epoch boundary even while it syncs, and every stored state took the key's marker.

**Fix.** While the node is `syncing`, a state without a signature is stored without taking the marker of another log.

**Test.** `an_unsigned_state_in_another_directory_leaves_the_original_trusted` covers the store, and
`a_wrong_directory_takes_the_marker_only_with_a_signature_or_after_syncing` the storage thread. Both fail without the fix.

**Cost.** None.
