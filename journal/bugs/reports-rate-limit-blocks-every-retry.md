# No payment passed a proxy's rate limit

**Found by** an independent, model-run test of the reports.

**Symptom.** Behind nginx with 10 requests/s, every call ended at its timeout.

**Cause.** After a 429 a round started over, so the look-up always took the allowance from the submission.

**Fix.** If a proxy answers 429 or 503 within 2 s of a node's response, the same request is repeated for up to 2 s. After a 503, a refusal of a submission counts as no answer.

**Test.** `payment_settles_behind_a_proxy_that_refuses_every_second_request`, in both SDKs.

- **Cost.** None known.
