# A syncing node streamed old payments as new ones

- **Found by** an independent, model-run test of the history.
- **Symptom:** after a restore, `/v1/events` without a cursor delivered every payment since the backup.
- **Cause:** the default cursor followed the node's own final height, also while it was syncing.
- **Fix:** a syncing or halted node has no default cursor, and answers 503. `/v1/checkpoint` without `epoch` still gives a
  syncing node's old epoch.
- **Cost:** such a stream opens only after the sync.
- **Test:** `a_syncing_node_opens_no_stream_without_a_cursor`.
