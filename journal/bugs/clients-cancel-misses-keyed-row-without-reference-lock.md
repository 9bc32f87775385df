# `cancel` missed a final keyed row of `pay --ignore-other-transfers`

Found by a model-run reading of `cancel`, and shown on real processes.

**Symptom.** `cancel` of an abandoned transfer exited with 0, although such a row had made its payment.

**Cause.** A keyed row is in its key's lane, so `cancel` searched for the lock of its reference, which that option omits.

**Fix.** The CLI and both SDKs also search for the lock of the amount, which every row takes, in both modes.

**Test.** `test_cancellation_does_not_deny_a_keyed_row_without_a_reference_lock`, for Python and the CLI on real nodes.

**Cost.** For one transfer, the node filters the sender's history since the signature three times instead of once. A batch adds at most 128 passes (computed).
