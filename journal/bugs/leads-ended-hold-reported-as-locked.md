# A voided or expired hold was reported as locked

**Found by** an independent, model-run test of the leads from a reading of the code.

**Symptom.** With a cut-off first node, a repeated `transfer --hold`, `create_hold` or gateway request reported `queued` at a balance of 0.

**Cause.** `queued` ended a call whatever the node's height and `withheld_reason` were.

**Fix.** Both engines act on it only from a [current answer](../current-answers.md).

**Cost.** Such a repetition takes one round of finality.

**Test.** `outdated_hold_is_not_reported_whether_or_not_its_node_withholds_finality`, `test_outdated_hold_is_neither_locked_nor_a_conflict`.
