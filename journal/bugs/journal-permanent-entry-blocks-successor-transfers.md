# A reported payment blocked plain transfers on a successor network

Found on real processes by an independent, model-run test of the payment journal.

**Symptom.** After two concurrent retries, plain transfers with that recipient and reference exited with 1 on a successor.

**Cause.** `has_foreign_entry` counted permanent entries, which are reported and ambiguous.

**Fix.** They count only for retries, as on their own network.

**Test.** `permanent_entry_blocks_only_retries_on_a_successor_network` and `test_plain_call_skips_permanent_entries`.

**Cost.** None. A retry still needs `--from-height`, because its caller may not have read the outcome.
