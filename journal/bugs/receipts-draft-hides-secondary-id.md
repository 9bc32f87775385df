# A draft could end another one through fields that `show` omitted

**Found by** an independent, model-run test of receipts and instructions.

**Symptom.** A transfer's draft had an offer's id as its secondary id, and ended that offer.

**Cause.** No command printed or checked the field. The same held for a plain draft's slot, and for the unsigned `policy`.

**Fix.** A single draft cannot have a secondary id, and those of a file must derive from their rows. Exactly policy changes use the policy lane. `show` prints the slot, the action and the last height, and `check` compares the policy with the ledger. Cost: two hashes per row and verification.

**Test.** `sign_refuses_a_draft_that_would_end_another_one`, `check_refuses_a_policy_that_is_not_the_accounts`, `draft_cannot_hide_an_action_or_change_after_a_signature`.
