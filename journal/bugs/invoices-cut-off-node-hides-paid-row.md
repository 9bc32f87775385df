# A transfer paid an invoice beside a row of `pay` that it had not seen

- **Found by** an independent, model-run test of the fixes for invoices. Within 6.75 s of its first node's partition, `transfer` paid an invoice that `pay` had paid through another node. So did a transfer that raced the row.
- **Cause.** [The check for paid rows](leads-x19-transfer-repeats-paid-row.md) held only at the height of its look-up, and was not repeated for a second attempt. The gateway, holds, keyless transfers and Python's `add_signature` had none.
- **Fix.** All of them check the row, and share [the invoice's lock](../invoice-locks.md), which a row takes exclusively.
- **Cost.** See that entry. Keyless transfers, holds and the gateway's payments with a reference now have a second id in their first look-up, and are signed only while finality advances. A retained draft with a reference needs a second retention.
- **Open.** Both cases remain before block version 5, and against rows of `1e56fed8`: `keyed_transfer_refuses_a_row_without_a_lock_that_only_its_second_node_has` and `transfer_yields_to_a_concurrent_row_without_a_lock` are expected to fail. A plain transaction has no secondary id. A transfer that follows a keyed row is a second payment, as any two keys are.
- **Test.** `transfer_and_hold_yield_to_a_row_that_settles_after_their_signature`, `keyed_transfer_refuses_a_row_that_only_its_second_node_has`, `second_attempt_checks_the_row_again`, `row_yields_to_a_transfer_that_settles_after_its_search`,
  `an_invoice_that_a_row_has_paid_is_refused`, `test_every_kind_of_transfer_yields_to_a_row_that_settles_after_its_look_up`.
