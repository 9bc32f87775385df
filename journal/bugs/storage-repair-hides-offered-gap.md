# A restored node was ready for a moment while it still fetched a gap

- **Found by** the fault suite's `random-storage`, with 4 nodes, the seed 21 and a load average of 95. A node with truncated files was ready 2 s before it had the last ten missing blocks.
- **Cause,** by reading and from the log's timing. A search for a repair below the gap that found nothing to download set the state of the whole backfill to "no source". The record of held heights was up to 10 s old, and lacked the gap.
- **Fix.** That state needs a gap that no peer offers.
- **Cost.** None.
- **Test.** `a_repair_without_a_source_keeps_the_backfill_state_of_a_gap_that_a_peer_offers`.
