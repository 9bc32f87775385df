# A network that `9b2e6f3` had created and never run could not start

Found on real processes by an independent, model-run test of the operator's procedures.

**Symptom.** Every founder of such a successor ran this release, and the upgrade waited with a weight share of 0.

**Cause.** `9b2e6f3` turns its file `new-key` into an empty signing state at the first start. Nothing read that file.

**Fix.** It counts as that state. It does not show whether it was copied, so the directory counts as a copy.

**Test.** `a_key_that_9b2e6f3_has_generated_and_never_run_has_an_empty_signing_state_of_a_copy`.

**Cost.** Such a network starts only with every founder.
