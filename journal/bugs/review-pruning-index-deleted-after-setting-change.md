# A pruning node deleted its only record of old payments

- **Found by** an independent, model-run test of the storage code. After one run without `retained_heights`, the next start deleted the payment index without a log line. By the code, one failed read did the same.
- **Cause.** The index was treated as a cache: any doubt removed all tables.
- **Fix.** Doubt [withdraws claims, and deletes nothing](../index-repair.md).
- **Cost.** A second manifest write per flush on nodes that copy transactions. A damaged table stays on disk until its blocks are indexed again.
- **Test.** `the_only_copy_of_pruned_payments_survives_changed_settings`, `the_only_copy_of_pruned_payments_survives_a_lost_manifest_and_a_table_that_returns`, `a_read_that_fails_once_discards_nothing`, `a_damaged_page_loses_only_its_own_transactions_until_the_file_is_restored`.
