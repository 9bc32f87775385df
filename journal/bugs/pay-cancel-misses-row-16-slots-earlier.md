# `cancel` missed a paid row 16 slots before its target

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A paid row was repeated with `--from-height`, and rejected. `cancel` of the repetition exited with 0.

**Cause.** The search read the whole lane only for a target with a nonce.

**Fix.** It does so for every target whose transfers are known.

**Test.** `cancellation_reports_an_attempt_at_the_start_of_a_long_lane`, and its counterpart in `test_history.py`.
Without the fix, the Rust test gets a successful cancellation.

**Cost.** `cancel` of a row reads its lane, and ends as unknown if every node has pruned a slot of it.
