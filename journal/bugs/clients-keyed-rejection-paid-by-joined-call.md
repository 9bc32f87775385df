# A keyed call reported a rejection while a joined call signed again

Found on real processes by an independent, model-run test of the clients.

**Symptom.** One caller read "not made", and the other paid a moment later.

**Cause.** A regression: the fix of `clients-keyed-repeat-reports-old-rejection.md` made a new attempt after the
rejection of another call's transaction.

**Fix.** Every rejection that a call sees happen decides it, subject to the check for later attempts.

**Test.** `call_that_has_joined_a_keyed_payment_reports_its_rejection`,
`test_rejection_of_a_joined_attempt_decides_a_key_unless_a_later_one_has_paid`.

**Cost.** Through a stale node, a repetition can report the old rejection once more before it tries anew.
