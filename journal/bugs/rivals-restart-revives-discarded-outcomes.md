# A node that knows a recovery reports its discarded outcomes final again

- **Found by** an independent, model-run test of the fixes of consensus.
- **Cause.** Only sync withheld them, in memory, and only on a peer's proof of a rival commit.
- **Fix.** The engine also derives the disputed height from the stored certificate.
- **Test.** `a_node_disputes_the_blocks_that_a_known_recovery_discards_until_it_abandons_that`.
