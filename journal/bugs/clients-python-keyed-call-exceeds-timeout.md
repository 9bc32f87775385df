# Python's keyed call exceeded its timeout

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** With a pruned and a dead node, `timeout=6` raised after 20 s.

**Cause.** History requests were retried for `failover_timeout`.

**Fix.** Those retries end at the payment's deadline.

**Test.** `test_keyed_payment_retries_no_history_request_after_its_timeout`.

**Cost.** Not measured.
