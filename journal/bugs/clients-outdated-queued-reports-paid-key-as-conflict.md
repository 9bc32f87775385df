# An outdated `queued` made a paid key a conflict

**Found by** an independent, model-run test of the clients.

**Symptom.** A repeated call reported a final payment as not made, with the advice to use another key.

**Cause.** The check for other content trusted a cut-off node's `queued`.

**Fix.** A refusal that rests on a state that is not permanent needs a [current answer](../current-answers.md).

**Cost.** It takes one round of finality.

**Test.** `outdated_hold_does_not_make_a_paid_key_a_conflict`, `test_outdated_hold_is_neither_locked_nor_a_conflict`.
