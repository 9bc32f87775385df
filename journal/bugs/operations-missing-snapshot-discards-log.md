# A node without a snapshot discarded its whole log

- **Found by** an independent, model-run test of operations. No peer answered for 20 s, and the node lost the only copy of a final block.
- **Cause.** The replay from the genesis took a block that was never stored for a damaged one, and rolled the log back to it.
- **Fix.** A node that lacks old blocks, or finds damage over two snapshot intervals below its tip, keeps asking for a snapshot.
- **Cost.** Its API stays down until a peer has one.
- **Test.** `test_node_without_a_snapshot_keeps_its_log_while_no_peer_answers`.
