# A snapshot erased a key's recovery promise

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** A survivor approved a recovery, caught up from a snapshot four epochs later, and was restored from a backup. It signed with the lost signers, and reported two spends of the same funds final.
- **Cause.** The promise was derived from the signing state, which holds only recent certificates. The snapshot closed the approval, and had no certificate.
- **Fix.** The engine owns [the promise](../rival-histories.md#what-a-key-remembers), and adds every recovery of its chain state to it.
- **Cost.** None measured.
- **Test.** `a_recovery_that_only_a_snapshot_shows_binds_the_key`.
