# Pruning deleted the history of served accounts

Found by an independent, model-run test of operations.

**Symptom.** With `retained_heights` and no archive, a served account's history answered 410, and its incoming payments read `unknown`.

**Cause.** Only the archiver wrote extracts, and that setting turns it off.

**Fix.** A thread writes [extracts without packs](../history-tiers.md#served-accounts-without-an-archive), and pruning waits for it.

**Cost.** Each pruned block is decoded once more, and every header stays. `/v1/blocks` and receipts still need the block, so camt.053 finds such a block's date with about 49 requests to `/v1/heights`.

**Test.** `test_statements_of_served_accounts_outlive_pruning`, and `pruning_without_an_archive_keeps_the_history_of_the_accounts_that_were_served` with its neighbours.
