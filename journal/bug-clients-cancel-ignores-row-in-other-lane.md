# `cancel` succeeds although a row in another lane has made the payment (open)

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** A transfer, or a quoted row of `c5a38ba`, does not reach a node. `pay` makes the payment, and `cancel` of the first id exits
with 0, which is true only of that transaction. The quoted case is new, since such a row has changed its lane.

**Cause.** `cancel` reads only the target's lane.

**Not attempted.** An id does not give the reference. If the target is pending or in the journal, its locks would locate the row.

**Test.** `cancelling_an_unsent_transfer_does_not_deny_the_row_that_has_paid_it` is expected to fail.
