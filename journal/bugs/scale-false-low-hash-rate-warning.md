# A node that caught up warned of a low hash rate

- **Found by** an independent, model-run test of scale. It advised a lower reference rate while all miners ran.
- **Cause.** The average decays while a node is cut off or behind, and was judged as soon as the node was active.
- **Fix.** It counts only after a whole window in which the node is active, adopts no block from sync, and is within a delay bound of the highest certificate. A joiner whose commit threshold exceeds all of the weight is still warned: an existing test showed that it stays behind for that very reason. An approval of a rate waits for that window too, for at most 10 s.
- **Cost.** A true `low_hash_rate` appears up to 6.75 s later after a start or a sync.
- **Test.** `a_node_that_catches_up_after_a_partition_reports_no_low_hash_rate`.
