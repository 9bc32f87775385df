# A rolling disk replacement erased the history on every node

Found by an independent, model-run test of real nodes on 25 Mbit/s links.

**Symptom.** Each node was ready 7 s after its start on an empty disk. After the fourth replacement, no node had the early blocks, and a final payment was `unknown`.

**Cause.** `/v1/ready`, the manual's only gate between nodes, ignored the backfill.

**Fix.** It fails while the node lacks old blocks that it would keep and that a peer offers.

**Test.** `a_node_is_not_ready_while_it_fetches_old_blocks`.

**Cost.** A load balancer omits a joiner for its whole backfill. The node signs and answers meanwhile. A node that is connected to no holder is ready, and so is one
whose [downloads keep failing](sync-joiner-unready-behind-damaged-archive-node.md).
