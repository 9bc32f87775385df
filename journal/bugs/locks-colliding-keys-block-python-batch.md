# Two chosen keys made a batch malformed

- **Found by** an independent, model-run test of [the locks](../invoice-locks.md), which had caused it.
- **Cause.** A lock ends in 5 bytes of its payment's id, and a batch cannot repeat a secondary id. Only Rust's wallet checked that.
- **Fix.** Python starts another batch. A row's lock ends in its row number instead. No cost.
- **Test.** `test_keys_with_one_secondary_id_settle_in_separate_batches`, `rows_whose_ids_end_alike_share_a_batch`.
