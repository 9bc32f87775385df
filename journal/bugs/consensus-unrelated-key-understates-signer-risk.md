# After a start with an unrelated key, blocks from sync stated too low a `signer_risk`

Listed as a known issue by the [fix for configured rates](k17-configured-rate-understates-signer-risk.md).

**Cause.** The first height with a `signer_risk` of 1 describes the directory's blocks, but was stored in the signing state of one key.
A retired node had the same flaw, by reading: its engine starts without a signing state, and stores none.

**Fix.** The height has a log record of its own, `UnboundedHeight`, from which every engine starts.

**Rejected.** The lowest height of all keys: nothing removes that of a key which no longer runs.

**Tests.** `an_unrelated_key_keeps_the_unbounded_height_of_the_data_directory` was the expected failure. `the_unbounded_height_outlasts_a_change_of_key_and_of_segment` covers the record.

**Follow-up.** An independent, model-run test of the engine found that a directory of an unreleased build, which has the height only in its signing state, still lost it:
the record was written only when the height changed. A node now copies it to the log at the start (`an_unbounded_height_from_the_signing_state_outlasts_a_change_of_key`).

**Cost.** One record per change of the height. No release has stored the height, so upgrades are unaffected.
