# A transaction that was sent again after its eviction reached no peer

Found by an independent, model-run test of the ledger.

**Symptom.** The resent transaction was pending on its entry node and unknown to every signer for 250 s.

**Cause.** The gossip cache keeps a published transaction for about ten minutes, and never offered it to the node again.
The mempool evicts sooner, and did not tell the network.

**Fix.** The ledger reports every eviction, and the cache then treats the transaction as one that the node has refused: its
next announcement delivers it again. Delivering every repeated announcement would need no report, but would pass a stalled
network's whole backlog through admission every few seconds.

**Test.** `a_transaction_that_is_sent_again_after_its_eviction_reaches_every_node`.

**Cost.** A transaction behind a gap can stay for a second timeout on peers that evict it before its entry node does.
