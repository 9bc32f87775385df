# Clients with `max_risk` make a node with `hash_rate = 0` a signer

Open.

- **Found by** an independent, model-run test of the fixes in consensus. After six epochs of such payments, the node had 0.012% of the weight.
- **Cause.** [The anchors for a waiting client](consensus-max-risk-never-met-without-mining.md) are votes of the node's key, at a rate above the floor of 1/10,000.
- **Why it stays.** Without them, such a client never gets its outcome. Skipping the anchors that would cross the floor is untried, and no test shows the bug.
