# A keyed `transfer` paid an invoice that `pay` had paid

**Found by** an independent, model-run test of the leads from a reading of the code.

**Symptom.** The recipient got 1,000 USD for an invoice of 500. `9d47542` refused that.

**Cause.** The check was removed with the guards.

**Fix.** The command and both SDKs add the row's id to their first look-up. They refuse if it is final or queued, and wait while it is pending. Rows of earlier releases have no id, so an account that has used the row's retired lane also searches by reference. A row that settles later [needs a lock](invoices-cut-off-node-hides-paid-row.md).

**Cost.** One more id in the first look-up, and one request per wallet. A keyed transfer with a reference is signed only while finality advances. Python's `send_transfers` of 50,000 such transfers took 6.2, 6.4 and 6.0 s of CPU time, against 6.3, 4.7 and 4.5 s for the SDK of `1e56fed8` (alternating, four real nodes, a 32-core VM at a load average of about 70).

**Test.** `keyed_transfer_waits_for_a_pending_row_and_refuses_a_paid_one_of_any_release`, `test_keyed_transfer_refuses_an_invoice_that_a_keyless_row_has_paid`.
