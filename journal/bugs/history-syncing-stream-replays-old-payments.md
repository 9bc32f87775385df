# A stream without a cursor delivered old payments as new ones

**Found by** an independent, model-run test of clients' histories, on a node that restarted from a backup.

**Cause.** The default cursor, and the default epoch of `/v1/checkpoint`, came from the node's own final height, whatever its state.

**Fix.** A stream opens without a cursor only while finality advances, because a cut-off node has the same fault as a syncing
one. `/v1/checkpoint` without `epoch` is 503 on a syncing or halted node.

**Tests.** `a_syncing_node_opens_no_stream_without_a_cursor`, `a_cut_off_node_opens_no_stream_without_a_cursor` and
`synced_blocks_are_invisible_until_the_node_reports_them` in `crates/nilvara-http/tests/api/`.

**Cost.** While a network stalls, a stream needs a cursor.
