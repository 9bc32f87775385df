# A slow retry consumed a later call's payment

Found on real processes by an independent, model-run test of the payment journal.

**Symptom.** A retry waited for a slow node while a second retry reported its payment. It then resumed an identical later
payment, whose own retry found nothing and paid a third time.

**Cause.** `claim_entry` preferred any abandoned transaction, even that of a call which began after the retry.

**Fix.** A retry prefers only the transactions of entries that existed when it registered. Beside a later payment, it is
ambiguous and leaves that entry. The Python SDK registers and claims under one lock, so it has no such interval.

**Test.** `slow_retry_keeps_the_payment_of_a_later_call`.

**Cost.** The slow retry exits with 4.
