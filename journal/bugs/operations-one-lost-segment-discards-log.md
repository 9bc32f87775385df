# One truncated segment cost the whole log

- **Found by** an independent, model-run test of operations. The node rolled back twice, the second time to height 0, beside a healthy peer.
- **Cause.** The first rollback removed both snapshots, and the restart after it never fetched one.
- **Fix.** It fetches a snapshot after a rollback too, and never rolls back for blocks that it has not stored.
- **Cost.** None.
- **Test.** `test_node_without_a_snapshot_keeps_its_log_while_no_peer_answers` covers the second rollback.
