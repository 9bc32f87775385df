# A plain call and a retry both reported one payment

Suspected by an independent, model-run test of the payment journal.

**Symptom.** A call timed out. An identical plain call, meant as a second payment, resumed it. The first caller's retry joined that call, so two
callers succeeded with one payment.

**Cause.** Taking over an entry left one entry for two callers.

**Fix.** A plain call that resumes a payment leaves an unsigned entry, like an interrupted call. A retry beside it is ambiguous, and a retry after it
makes the missing payment.

**Test.** `retry_does_not_confirm_the_payment_that_a_plain_call_has_taken_over`, in both SDKs.

**Cost.** A program that repeats without `--retry` leaves an empty file each time. Until a retry has used it, an identical retry beside a running call exits with 4.
