# `check-history` passed a wrong holder count and wrong signers

Listed as a lead by an independent, model-run test of the checker.

**Symptom.** A `supply` record with too high a `holder_count` passed, also without its holders. So did a `foreign` record of a known id whose signers did not satisfy the policy.

**Cause.** The count only decided whether the holders' sum was checked. A second record of an id was skipped, although an id does not cover the signers.

**Fix.** The count must equal the replay's, and the replay uses the signers from the block.

**Tests.** `wrong_holder_count_does_not_hide_a_missing_holder` and `the_signers_of_a_foreign_record_replace_those_that_were_sent`.

An undocumented `withheld_reason` in a `node_status` record still passes. No check claims to cover it.

**Cost.** Not measured.
