# A segment that was missing at start-up was not fetched

Found by an independent, model-run test of real nodes. A regression of [the start without an old segment](k52-damaged-log-refuses-start.md).

**Symptom.** The only unpruned node lost a segment, started, and fetched nothing. Once its peer had pruned, the blocks were lost.

**Cause.** Only a failed read requested a repair, and only once.

**Fix.** Start-up queues the heights of each missing or unreadable sealed segment. The node requests them, oldest first, until they are archived or
pruned or the file is back, and warns after 16, 32, 64 and more attempts. They alternate with the requests for a gap, so neither stops the other.
A repair no longer changes the backfill state, because an endless one would turn HTTP 410 for pruned blocks into 503.
In the case that found the bug, the node now fetches the blocks without a read.

**Tests.** `a_missing_segment_is_requested_without_a_read_until_it_is_fetched` and `a_missing_segment_that_no_peer_holds_does_not_stop_the_backfill`.
`test_node_without_a_sealed_segment_above_its_snapshot_refuses_to_start` covers the refusal that remains.

**Cost.** Start-up [opens each segment](storage-empty-segment-never-fetched.md). The node is ready during the repair. At first [a range was only fetched whole](storage-partly-pruned-range-not-repaired.md).
