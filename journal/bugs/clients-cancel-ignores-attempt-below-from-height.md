# `cancel` ignored an attempt below `from_height`

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** It exited with 0, although the target's key had paid.

**Cause.** The scan began above `read_height`, but the signer had read only from `from_height`.

**Fix.** Neither SDK uses that bound. Using it only after `history_unavailable` [still missed attempts](clients-cancel-misses-pruned-attempt.md).

**Test.** `cancellation_reports_a_stored_attempt_below_the_read_height_of_its_target`, in both SDKs.
