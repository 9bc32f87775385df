# One retired node failed the followers of a live network

Found by an independent, model-run test of successor networks.

**Symptom.** A network resumed after one operator had run `create --allow-lost-finality`. Followers with every URL raised `network_replaced` until that node caught up. A regression of `bf16f37`.

**Cause.** The node sent the error while it was syncing, and the followers asked no other node.

**Fix.** A syncing node keeps the stream open. Both SDKs raise the error only if no reachable node has finalized the height.

**Tests.** `follower_leaves_a_retired_node_if_another_node_has_finalized_the_block`, `syncing_node_opens_a_stream_at_an_adopted_height` and
`test_retired_node_does_not_end_a_follower_of_a_live_network`. `test_adopted_block_is_an_error_although_only_one_node_refuses` demanded the bug, because its
cursor was final on every node. It now uses a height that is not.

**Cost.** One status request to each node before the error.

**Remains.** A follower that reaches only the retired node, while that node is cut off, sees exactly what it would see after a real replacement
(`follower_of_a_resumed_network_outlasts_a_partition_that_leaves_only_a_retired_node`). Two rules were considered and not built. If every listed node had to confirm
the error, a lost node would hide each real replacement. If only a node whose key has run on the successor sent it, the loss of `key-state` would.

**Checked.** If the only node with the height has pruned it, both followers fail with `history_unavailable`: `follower_fails_if_only_a_pruned_node_has_finalized_the_block`,
`test_pruned_block_is_an_error_if_the_other_node_is_retired`. By reading, they keep reconnecting while a further node is unreachable or behind, because it may deliver the block.
