# A starting node omitted `is_after_confirmed_recovery`

- **Found by** an independent, model-run test of the whole system.
- **Symptom.** For about 100 ms after each start, final outcomes lacked the flag, and stated the key share before the recovery.
- **Cause.** The API served stored outcomes with a default status until the engine had published one.
- **Fix.** The API and sync start after the engine's first status.
- **Cost.** The API starts later by the replay of the blocks above the snapshot. A node that has not reached `consensus.checkpoint` has no engine, and still omits the flag.
- **Test.** `a_pending_payment_settles_and_its_receipt_needs_the_confirmation` restarts a node, and checks its first answer.
