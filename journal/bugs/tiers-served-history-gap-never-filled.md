# A pruning node never fetches its served accounts' history below `retained_heights`

Found by an independent, model-run test of the storage tiers. **Open, for lack of time.**

After a snapshot has skipped blocks, or on a new disk, their heights answer 410 for served accounts too, although a peer has them. The backfill stops at `retained_heights`.
The repair of damaged extracts already fetches such blocks, but holds pruning meanwhile, which does not suit a gap of any length.

**Test.** `a_pruning_store_fetches_the_history_of_served_accounts_that_a_snapshot_has_skipped`, which is expected to fail.
