# A reported payment confirmed a later call's retry

Found on real processes by an independent, model-run test of the clients.

**Symptom.** After two concurrent retries, one entry remained. The retry of a third payment exited with 0 and that id.

**Cause.** A retry marked every running call, and a later retry took a marked entry for its own.

**Fix.** A retry that meets several identical calls marks them as ambiguous. No retry joins such a call or reports its
reported payment, and plain calls ignore that entry.

**Test.** `payment_that_ran_beside_the_retry_of_another_confirms_no_later_call`, and the seeded
`confirmed_calls_match_payments_one_to_one` in both SDKs.

**Cost.** The entry stays. Every later identical retry without an abandoned transaction exits with 4. The journal cannot tell
whether a caller has read an outcome.
