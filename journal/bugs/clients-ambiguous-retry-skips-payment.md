# An ambiguous retry still lost a payment in two orders

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Two intended payments exited with 0, and one was made.

**Cause.** The refused retry left a copy of the other call's transaction, which the next call took for its own abandoned
payment.

**Fix.** It leaves only a marker. An entry that its own call has reported is ambiguous beside a crashed call too, and a plain
call never takes it for a success.

**Test.** `retry_after_a_crash_before_signing_does_not_claim_an_identical_running_payment`,
`retry_after_a_crash_before_signing_does_not_claim_a_payment_that_another_call_has_reported`.

**Cost.** If the caller chooses a new payment, one later identical call can exit with 4.
