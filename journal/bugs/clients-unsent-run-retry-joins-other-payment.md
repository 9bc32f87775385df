# A run that had signed nothing exited with 3 beside an identical payment

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Its `--retry` then joined that payment, so one of two was not made.

**Cause.** The command took another call's locked entry for a possible earlier attempt.

**Fix.** Only an abandoned entry counts, so the run exits with 1.

**Test.** `transfer_that_reaches_no_node_is_unpaid_beside_an_identical_running_one`.

**Cost.** None.
