# A node stayed `syncing` after its source died

Found by an independent, model-run test of real nodes.
A node verified a proof, its source died before sending the blocks, and the remaining signers never finalized. `proven_height` never
fell, and a syncing engine does not sign.

`proven_height` now falls to the own height once no job runs and no peer claims a higher block. Such a node stops reporting `syncing`
although it has seen a higher certificate, as it did after a restart.

Test: `syncing_ends_once_the_only_source_has_disconnected`.

A review found that one faulty peer could keep that state, by claiming the height or by withholding the blocks of a certificate that it alone
had assembled. A lag of up to 24 heights is left to the engine after 5 s without progress, if most peers are not ahead.
Test: `a_minority_that_withholds_proven_blocks_does_not_keep_the_node_syncing`.

`tests/scenarios/test_sync_source_crash.py` runs the case on real nodes, and fails with the release c5a38ba. Its source has no weight: a signer
below a third now waits for a vote bound, and so does not finalize the last committed blocks after the others have crashed.

**Cost.** Not measured.
