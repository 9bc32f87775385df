# `cancel` succeeds although a row in another lane has made the payment (partly open)

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** A transfer, or a quoted row of `c5a38ba`, does not reach a node. `pay` makes the payment, and `cancel` of the first id exits
with 0, which is true only of that transaction. The quoted case is new, since such a row has changed its lane.

**Cause.** `cancel` reads only the target's lane.

**Fix.** `cancel` takes the target's transfers from the journal, a mempool or a block, and reads the lanes of their rows, with the pending
transactions. With the target's guard, it skips earlier rows, and also finds keyed rows by their lock.

**Test.** `cancelling_a_rejected_or_blocked_transfer_does_not_deny_the_row_that_has_paid_it`, `journal_entry_reveals_a_mistyped_id_and_the_row_that_has_paid_it`,
and `test_cancellation_does_not_deny_the_row_that_has_paid_its_transfer` on real processes.

**Cost.** Three lanes are read per reference. The answer is unknown without a current node that has them.

**Keyed rows** were still missed while they were pending, and for a target in a block or behind a gap, whose guard the API omitted. `/content` now has
`read_height`, and `cancel` reads every shared lane with a pending transaction: `cancelling_a_rejected_or_blocked_transfer_does_not_deny_a_keyed_row`,
`cancelling_a_rejected_transfer_does_not_deny_a_pending_keyed_row`. For a target without a guard, or through a node of `c5a38ba`, the search
starts at height 1, so the answer is unknown on a pruned node.

## Why no fix is possible

For an id that nobody else holds: two unsent transfers for one slot differ only in a digest that covers a random 64-bit nonce. A row has paid one and not the
other, and `cancel` cannot tell which it was given. Answering unknown for both would end the cancellation of unsent payments for every account
that has used `pay`. The answer stays true of the transaction. `cancelling_an_unsent_transfer_does_not_deny_the_row_that_has_paid_it` is expected to fail.

A second model has checked this argument.
