# A keyed draft paid an invoice that `pay` had paid

**Found by** an independent, model-run test of the fixes for invoices.

**Symptom.** `draft transfer --idempotency-key`, `check`, `sign` and `submit` all exited with 0, and the recipient was paid twice.

**Cause.** Only the payment engines had [the check for paid rows](leads-x19-transfer-repeats-paid-row.md).

**Fix.** The preparation has it in both SDKs, and so has Rust's check before a signature. A row that is paid after the last signature is not seen.

**Cost.** Two more requests. A keyed draft with a reference is prepared and checked only while finality advances.

**Test.** `keyed_transfer_waits_for_a_pending_row_and_refuses_a_paid_one_of_any_release`, `test_keyed_transfer_refuses_an_invoice_that_a_keyless_row_has_paid`.
