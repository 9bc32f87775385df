# A crash undid a halt that the node had reported

Found on real nodes by an independent, model-run test of recorded histories. A node with a frozen disk answered `halted` for a
double-spent payment, was killed, and answered `final` again after its restart.

- **Cause:** The consensus thread published the halt when it queued the evidence, not when that was fsynced.
- **Fix:** The storage thread confirms the fsync. Until then the node withdraws the same outcomes and finalizes nothing, but gives
  the reason `syncing`, and no `conflict_height`. It publishes that before it queues the evidence, since the queue may be full.
- **Rejected:** Serving the outcomes until the fsync. On a blocked disk that answers `final` for a payment whose rival the node has seen.
- **Tests:** `a_halt_is_published_only_once_its_evidence_is_stored`, `a_conflict_that_is_not_stored_withdraws_answers_without_reporting_a_halt`.
  On real nodes, a reproduction that kills the node at its first `halted` fails without the fix and passes with it (one run each).
- **Cost:** `halted` appears one fsync later. No format changes.
- **Remains:** A node that is killed before the fsync has no record of the conflict. It serves its stored outcomes, as it did before the
  conflict arrived, until a peer repeats the evidence. Withholding them after every crash would break the promise that they survive it.

`tests/scenarios/test_fork_evidence.py` repeats the case on real nodes. It fails with the binary of `c5a38ba`.
