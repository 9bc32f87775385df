# A node stayed `syncing` after it repaired its checkpoint's proof

Found by an independent, model-run test of the fixes of the sync.

**Symptom.** It needed a second restart.

**Cause.** The search for the checkpoint did not run again.

**Fix.** The search is repeated after a repair. `storage-damaged-epoch-proof-blocks-sync.md` has the design and its cost.

**Test.** `a_repaired_epoch_proof_supplies_the_checkpoint`.
