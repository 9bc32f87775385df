# A returning node never fetched blocks that a connected peer held

Found by an independent, model-run soak test of real nodes. A node without pruning returned after two of three peers had pruned its next
block. It installed a snapshot and kept a gap, although the third peer held every missing block. Final transfers then existed on no node.

**Cause.** Half of the peers sufficed to choose a snapshot. Backfill then asked only for whole ranges of the archive's grid, whose first
height no peer held.

**Fix.** A replay runs beside the snapshot job, and replaces it once its first blocks are verified. Backfill starts a range where a peer's
history starts.

Rejected: replaying whenever any peer claims the next block. One faulty peer could then delay the node by five timeouts, or for good by
serving slowly. For the same reason the replay must be twice as fast as the network.

**Tests.** `a_node_replays_from_the_only_peer_that_holds_its_next_block_unless_that_stalls`,
`backfill_fetches_once_what_a_peer_holds_of_a_range`, `a_segment_that_starts_late_closes_a_gap_or_is_extended_later`.

**Cost.** Such a node replays from one peer, which takes longer than a snapshot: at most as long as it was away (computed).

For a holder that connects after the snapshot, see [the order of backfill](storage-backfill-order-loses-pruned-blocks.md).
