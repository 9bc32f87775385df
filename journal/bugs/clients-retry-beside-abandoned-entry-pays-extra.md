# Two identical payments settled three times

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The retry of a running call resumed another call's payment. That call's retry then found nothing, and paid.

**Cause.** A report withdrew all markers of the retry, also those on payments that it had not reported.

**Fix.** The marker of [an ambiguous call](clients-stale-retry-marker-absorbs-payment.md) is never withdrawn. A retry takes
over the other entries of its transaction when it starts, so a report removes only its own.

**Test.** `confirmed_calls_match_payments_one_to_one`, in both SDKs.

**Cost.** The second retry exits with 4.
