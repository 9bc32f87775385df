# The stream of final blocks ended up to 255 blocks before a gap

**Found by** an independent, model-run test of the fix of `soak-gap-hides-earlier-history.md`.

**Cause.** A page of 256 blocks failed as a whole if it reached into the gap.

**Fix.** A page ends with the stored range, so the stream fails at the first missing block.

**Test.** `the_history_below_a_gap_stays_readable` in `crates/nilvara-http/tests/api/statements.rs`.

**Cost.** Not measured.
