# A second recovery readmitted the blocks that the first had omitted

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** An emptied survivor stored the omitted blocks of a lost signer, and halted when it met its network.
- **Cause.** The key remembered only its last recovery, and signers were judged only against the last confirmed one.
- **Fix.** [The promise](../rival-histories.md#what-a-key-remembers) has the base of each confirmed recovery, and all of them judge a proof.
- **Cost.** None. A key that has learned of several from one snapshot knows only the last base.
- **Test.** `a_restored_survivor_refuses_the_blocks_that_any_confirmed_recovery_omits`.
