# A repair fetched nothing of a range whose first block every peer had pruned

Found by reading [the repair of a missing segment](storage-missing-segment-never-fetched.md).

**Symptom.** Up to 128 heights stayed missing, although peers held all but the first.

**Cause.** Only the download of a gap started where a peer's history starts.

**Fix.** Every download does. If the range's first block is lost, the later start must be lost too, so the repeated requests download nothing twice.
A failed read of a block that is queued for repair no longer precedes a gap: the repair reads such blocks itself, which could stop the backfill.

**Tests.** `a_repair_fetches_once_the_lost_blocks_that_a_peer_holds`, `the_replaced_end_of_a_missing_segment_is_not_lost` and
`reads_of_a_missing_segment_do_not_stop_the_backfill`. `a_repair_leaves_the_backfill_state_complete` covers the earlier fix.

**Cost.** A read of a damaged block that no peer holds can fetch the intact blocks above it in its range. While a gap exists, a read no longer hastens the repair of a lost block.
