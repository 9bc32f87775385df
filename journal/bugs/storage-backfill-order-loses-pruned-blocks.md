# Backfill fetched last what its only source pruned first

Left open by the fix of [a find](soak-backfill-skips-blocks-that-peer-holds.md) of an independent, model-run soak test.

**Symptom.** A returning node installed a snapshot. The only holder of the gap pruned its start before backfill reached it.

**Cause.** Backfill ran newest first, because only that order linked each range to the snapshot by hashes.

**Fix.** For a gap above held blocks, the node follows only the headers down, keeps one hash per range, and fetches the blocks oldest
first. After a failure it fetches the newest range, and then tries the next peer's claim. A node that joined empty keeps the old order.

Rejected: a holder that postpones pruning while it serves. Any peer could then fill its disk.

**Tests.** `backfill_fetches_the_oldest_missed_blocks_before_their_only_holder_prunes_them` was the expected failure.
`backfill_stores_no_certified_branch_that_the_snapshot_does_not_extend` and `the_gaps_above_held_blocks_are_filled_from_the_bottom` are new.

**Cost.** One more request per 128 heights, repeated after a restart: 3 minutes for a gap of a day at 2.5 heights per second and 100 ms
per request (computed). The newest missed blocks arrive last. A peer that alone claims the oldest blocks and serves them slowly delays the rest.

## Blocks pruned during the header download

The headers still came first, and the holder pruned meanwhile. Now the blocks come first. Up to 64 ranges wait in temporary files, and
become readable once the headers have reached them. The headers start after four ranges, and may come from peers that have pruned their blocks.

Rejected: linking a range to the stored proof of its epoch. Leaked keys can forge an intermediate epoch proof that still leads to the true history.

**Test.** `backfill_fetches_blocks_that_their_only_holder_prunes_during_the_header_download` was the expected failure.

**Cost.** A restart discards the staged ranges. A peer with a certified false branch wastes up to 64 downloads.

**Limit.** A block that every peer prunes before the node has caught up, or faster than its link delivers, stays missing.
