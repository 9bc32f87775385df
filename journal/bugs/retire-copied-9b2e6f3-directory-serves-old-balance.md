# A copy of a directory that `9b2e6f3` had retired served an old balance

Found on real processes by an independent, model-run test of the fixes to retirement.

**Symptom.** The upgraded copy reported a payment final at height 63. Restored from a backup, it answered HTTP 200 at height 8.

**Cause.** A regression: any log with a retirement of `9b2e6f3` counted as complete while the last reported block was unknown.

**Fix.** The exception is gone. Only a known last block ends `syncing` without the signers' reports. The same run now gets HTTP 503.

**Test.** `a_copy_with_a_retirement_of_9b2e6f3_may_lack_reported_blocks`.

**Cost.** Such a copy is `syncing`, as under `c5a38ba`, until enough signers report or it has run `successor create`.
