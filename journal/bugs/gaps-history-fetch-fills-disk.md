# The fetch of skipped history filled the disk, and the node was never ready again

- **Found by** an independent, model-run test of [that fetch](tiers-served-history-gap-never-filled.md), before any release had it.
- **Symptom.** After an upgrade, a pruning node filled its disk to 32 MiB whatever `min_free_bytes` was, and `/v1/ready` failed for good. Near the limit it downloaded and discarded one range without a pause.
- **Cause.** The fetch used the backfill's limit, which suits blocks that pruning can delete again. It cannot delete extracts. A failed write counted as a successful download.
- **Fix.** A range starts only with 256 MiB free beyond the space at which pruning starts, and ends before it reaches that space. After a failed write the fetch waits for ten minutes. Either way it no longer affects readiness.
- **Cost.** A node whose disk is always at `min_free_bytes` does not fetch that history, and answers 410 for it as before.
- **Tests.** `skipped_history_is_not_fetched_into_the_space_that_pruning_keeps_free`, `a_download_of_skipped_history_that_lacks_space_is_not_repeated_at_once`.
