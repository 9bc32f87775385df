# A plain call and a retry both reported one payment (partly open)

Suspected by an independent, model-run test of the payment journal.

**Symptom.** A call timed out. An identical plain call, meant as a second payment, resumed it. The first caller's retry joined that call, so two
callers succeeded with one payment.

**Cause.** Taking over an entry left one entry for two callers.

**Fix.** A plain call that resumes a payment leaves an unsigned entry, like an interrupted call. A retry beside it is ambiguous, and a retry after it
makes the missing payment.

**Test.** `retry_does_not_confirm_the_payment_that_a_plain_call_has_taken_over`, in both SDKs.

**Regression.** The unsigned entry outlasted the payment, and made later retries exit with 4 for good, as an independent, model-run test found on real processes.
It is now named after the transaction, and removed with its entry, unless a retry has begun that has yet to count it:
`payment_that_a_plain_call_has_resumed_and_reported_does_not_make_a_later_retry_ambiguous`.

**Cost.** One more listing of the journal per payment.
After the report, the first caller's retry can again join a third identical call, as under `c5a38ba`. That needs a second payment without the key or other
reference that the manual requires beside an abandoned one.

**Remains.** A retry that begins after the resumed payment is reported joins a third identical call that runs.
`late_retry_of_a_payment_that_a_plain_call_has_reported_does_not_join_a_third_call` is expected to fail.

## Failed attempts

Two executions give the journal the same four calls: one times out, a plain call resumes and reports it, another plain call runs, and a retry begins.

| Execution | The second call is | The retry belongs to | Joining is |
|---|---|---|---|
| As the manual prescribes | The first caller's repetition | The running call | Right |
| The open bug | A second payment without a key or another reference | The first call | Wrong |

The only answer that is safe in both is exit code 4, and the record for it can never be removed, because the retry can be arbitrarily late.
The first fix did that, and caused the regression above: on real processes, a program that followed the manual made two of three payments, and each
further retry failed. Only the caller can distinguish the executions, with an idempotency key.

## Verdict of a second model

The argument holds only while a plain call may report an abandoned payment as its own, as the manual of `c5a38ba` says. It does not show that no fix exists.

In a trial, the Rust SDK answered `AlreadyPaid` for every payment that a plain call had resumed, as it does for one that was final before the call.
Against a test node, the second and third calls got that error, the late retry reported the first payment, and the SDK's other 87 integration tests passed.
`--no-wait` would need the same refusal.

It was not kept. A program that follows the manual and resumes with a plain call would get exit code 4 for that payment and for every identical one, until somebody
runs `--retry`. The bug needs a second payment without the key or other reference that the manual requires.
