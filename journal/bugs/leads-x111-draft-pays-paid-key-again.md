# `draft sign` signed a draft for a paid key

**Found by** an independent, model-run test of earlier leads.

**Symptom.** The preparer replaced a draft's payment id with a paid one, and the signed bytes paid again.

**Cause.** Only the draft of a payment file was checked before the signature. Python skipped the check for offers and acceptances.

**Fix.** Both check every draft with a payment id, unless the signer opts out. Cost: an offline signer must pass `--offline` or `is_offline`.

**Test.** `sign_refuses_a_draft_with_a_paid_id`.
