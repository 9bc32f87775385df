# `get_latest_cursor` started in the past on a partitioned node

Found by an independent, model-run test of the clients.

**Symptom.** A new follower delivered payments that were final before the call.

**Cause.** Both SDKs excluded only syncing nodes, whereas [the node's own default cursor](history-syncing-stream-replays-old-payments.md) needs advancing finality.

**Fix.** The call waits up to the failover timeout for a node without a `withheld_reason`, and then fails with a retryable error.

**Tests.** `latest_cursor_needs_a_node_whose_finality_advances` in both SDKs.

**Cost.** While the network stalls, a follower needs a stored cursor.

**Limit.** A node that has not noticed its partition yet still answers, as it does for `/v1/events`.
