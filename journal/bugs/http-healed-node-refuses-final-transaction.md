# A node refused a final transaction just after a partition healed

Found by an independent, model-run test of the API's fixes.

**Symptom.** For up to 1 s after a partition of 5 s, a resend of a final payment got `unfunded_fee` without `retryable`.

**Cause.** Such a refusal needs a recent final block. The first blocks that a node reports after a stall are old, and counted as recent.

**Fix.** After an interval without reports, the node counts as behind for two more delay bounds.

**Test.** `a_node_that_catches_up_after_a_stall_does_not_refuse_an_unfunded_transaction_permanently`.

**Cost.** After each slow block, an unfunded transaction gets 503 instead of its refusal for 4 s.
