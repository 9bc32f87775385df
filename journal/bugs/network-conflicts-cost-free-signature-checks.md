# Conflicting gossip cost signature checks that no budget limited

Found by an independent, model-run review. In a test of the verifier and ledger threads, all 100 candidates of one slot were verified, although it holds four.
On real nodes, [27,000 per second](network-mock-peers.md) had not delayed any client.

**Cause.** Honest peers also relay transactions that a slot, a sender's share or the mempool has no space for, so those refusals are charged to nobody. They came after the signature check.

**Fix.** The verifier first drops such gossip, and takes from one peer in one batch only as many candidates as a slot holds.

**Test.** `gossip_above_the_candidate_limit_of_its_slot_is_not_verified`.

**Cost.** One more mempool look-up per gossiped transaction. One that is dropped is verified only if a block contains it.

**Unchanged.** Clients' transactions already had this precheck. Their other checks, as of invalid signatures, are limited only by the clients' common backlog.

**Pending transactions under new signatures** were free in the same way. They are now dropped too, unless only a block has delivered them
(`gossip_of_a_pending_transaction_is_not_verified_again`).
