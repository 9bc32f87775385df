# A retry reported another call's identical payment

Found on real processes by an independent, model-run test of suspicions from a reading of the code.

**Symptom.** Of two intended payments, one was killed before it signed. Its retry joined the other, and both exited with 0.

**Cause.** The killed run left nothing that told the two apart.

**Fix.** A run leaves an empty entry. A retry that finds one beside an identical call pays nothing, and exits with 4
(`AmbiguousRetry`), since it can belong to either.

**Test.** `retry_after_a_crash_before_signing_does_not_claim_an_identical_running_payment`,
`test_retry_after_a_crash_before_signing_does_not_claim_a_running_payment`.

**Cost.** The caller must decide that case.

**Remains.** An SDK program that crashes before `send_transfer` leaves nothing.
