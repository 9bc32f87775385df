# A hold with a reused id could not be posted, and the post reported success

**Found by** an independent, model-run test of receipts and instructions.

**Symptom.** A customer queued a second hold under a posted id. The post returned `final`, and nothing arrived.

**Cause.** The decision's id was the hash of sender, id and amount, so the look-up found the first post. A void also reported the id's first outcome.

**Fix.** See [the design](../foreign-instructions.md). If that id has posted an earlier hold, the decision's id also includes the instruction's number. A result that this call has not caused counts only if the look-up has no `reuse_height`. Cost: one more request per decision.

**Test.** `each_hold_with_a_reused_id_needs_a_decision_of_its_own`, `a_decision_binds_to_one_hold_and_its_currency`, and Python's `check_reused_hold_id`.
