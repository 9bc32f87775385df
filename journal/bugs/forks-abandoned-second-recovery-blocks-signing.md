# An abandoned second recovery stopped its keys for good

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** Restored survivors abandoned two recoveries and completed a new one, but never signed.
- **Cause.** The promised certificate was copied into the signing state, where only a recovery with at least its number cleared it.
- **Fix.** The stop is computed from [the promise](../rival-histories.md#what-a-key-remembers) and the chain, and is not stored.
- **Cost.** None.
- **Test.** `restored_survivors_sign_after_a_recovery_with_a_lower_number_than_an_abandoned_one`.
