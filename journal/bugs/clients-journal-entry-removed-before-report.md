# `transfer` forgot a payment before it reported it

Found on real processes by an independent, model-run test of the clients.

**Symptom.** With a blocked or closed pipe the command ended without an outcome, and `--retry` paid again.

**Cause.** `Payment::settle` removed the entry before the command wrote anything.

**Fix.** The command removes the entry after its last write.

**Test.** `payment_whose_report_fails_stays_in_the_journal`.

**Cost.** None.

**Remains.** A caller that crashes after it has read the outcome, and before it has stored it, needs an idempotency key.
