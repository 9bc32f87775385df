# A restored segment's payments were missing from the history

- **Found by** an independent, model-run test of storage. The node was ready, listed no payment, and gave a wrong past balance.
- **Cause.** Runs of the log's index that were written without the segment still covered its heights.
- **Fix.** Each start records the log's gaps in `index/gaps-1`, and rebuilds the runs over a gap that has closed. Without that file, as after the upgrade, it looks up the first and the last transaction of each segment.
- **Cost.** Two reads per segment at the first start. That check misses a run of `1e56fed8` that omits only the middle of a segment.
- **Test.** `a_restored_segment_is_indexed_although_runs_were_written_without_it`.
