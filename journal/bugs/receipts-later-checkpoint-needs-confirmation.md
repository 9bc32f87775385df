# A later checkpoint still needed the confirmation of a recovery

- **Found by** an independent, model-run test of receipts.
- **Symptom.** A receipt that started at the genesis failed against a checkpoint of an epoch after a confirmed recovery.
- **Cause.** Both verifiers demanded the confirmation for each epoch proof, also below the trusted checkpoint.
- **Fix.** Those proofs need none, since the chain must lead to the checkpoint. A state proof of such an epoch still does, because no hash links it to the checkpoint.
- **Cost.** None.
- **Test.** `a_pending_payment_settles_and_its_receipt_needs_the_confirmation`.
