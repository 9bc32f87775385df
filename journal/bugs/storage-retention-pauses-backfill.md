# Pruning by `retained_heights` pauses the backfill

Found by an independent, model-run test of real nodes. Open.

**Symptom.** With under twice `storage.min_free_bytes` free, a node started from a backup that was older than `retained_heights`. It installed a snapshot, pruned its old blocks,
fetched none of the 400 retained heights, and was ready. After four such restores no node had a final payment that was 220 heights old (2 of 2 runs).
With empty directories, or a lower `min_free_bytes`, the payment stayed final.

**Cause.** The [larger margin](storage-ready-while-backfill-paused.md) applies once pruning has kept any header. The headers do not show whether it pruned for space or by age.

**Rejected** (by reading). Dropping the margin whenever `retained_heights` is set, or the log starts below the retained heights, also drops it for a node that prunes its archive for space.
That node would fetch and prune the same segments repeatedly. A fix must store why the node has pruned.

**Test.** `a_node_that_has_pruned_only_by_age_fetches_its_retained_heights` is expected to fail.
