# `max_risk` is never met on a node that neither signs nor mines

- **Found by** an independent, model-run test of consensus. A final payment ended with exit code 3.
- **Cause.** Such a node mined one anchor for its first final block, and no other.
- **Fix.** A request with `max_risk` makes it mine one if its last is older than `anchor_interval`. The gateway's events send such a request. Regular anchors were rejected, because they would make every such node a signer.
- **Cost.** While clients wait, up to 1/2,000 of the network's votes, which can make the node a signer: an independent test saw 0.012% after six short epochs. A rate below the floor would delay each bound by 20 to 40 s.
- **Test.** `a_node_that_neither_signs_nor_mines_bounds_the_vote_risk_for_a_waiting_client`.
