# A reporter that returns through a snapshot never signs again

- **Found by** an independent, model-run test of the fixes of consensus.
- **Cause.** The fix of [a forgotten `begin`](leads2-restored-node-forgets-begin.md) moved every unused pledge past a snapshot's recoveries.
- **Fix.** A binding pledge, or one that a known proposal lists, ends with the recovery.
- **Test.** `a_listed_reporter_that_returns_through_a_snapshot_signs_again`.
