# An idempotency key paid again on a successor

Found on real processes by an independent, model-run test of the operator's tools.

**Symptom.** `pay --predecessor-history` paid rows whose keys had paid something else on the replaced network.

**Cause.** The history file had no nonces.

**Fix.** Version 2 has them, and the keys are checked. With version 1, a keyed row is refused if its lane was used and its
reference is not found.

**Test.** `key_that_has_paid_something_else_on_the_predecessor_is_refused`, `history_of_version_1_is_read`.

**Cost.** History format 2, which earlier releases cannot read.
