# `draft sign` signed a policy change without a valid precondition

**Found by** an independent, model-run test of the fixes, as a dishonest counterparty.

**Symptom.** A draft with an edited expiry, checked height or sequence number, or of an earlier client, later restored a removed key.

**Cause.** The first fix put the refusal only into `draft check`, to keep plain drafts signable offline.

**Fix.** `sign` and Python's `add_signature` check every policy change. The ledger still accepts one without a checked height, because earlier clients rotate keys that way, so one that was signed before the activation keeps no precondition. Cost: an offline signer needs `--offline`.

**Test.** `sign_refuses_a_policy_change_that_could_follow_another`.
