# Restarted peers received a pending transaction late

Found on real processes by an independent, model-run test of the delay monitor. The delay rose to 0.6 s while three of four nodes restarted with clock offsets
of -5, -10 and +5 s. A transaction of the fourth stayed pending for 30 to over 50 s although blocks became final.

**Cause.** A node gossiped again only what no validated block contained. The fourth node put the transaction into its own block at every height, and that block
lost to one that the peers could rebuild without a round trip. A log of the mempool showed the transaction waiting only for moments between two such blocks, which a
round every 5 s rarely met. The first guess, the congestion check, was wrong: the node never counted as congested.

**Fix.** Once a block with a transaction has been discarded, a later tentative block no longer keeps it from being gossiped again. Such transactions also count
in each node's share of the network's limit.

**Rejected without a trial.** Repeating all that the ledger's active branch lacks: that branch often ends in the node's own losing block. Repeating all that is
not final: at long delays that announces the contents of winning blocks.

**Results.** Four real nodes, 30 s after the restart: nothing was final in 4 of 4 runs without the fix, and 24 to 26 of about 30 transactions in 6 of 6 with it
(in one run only on the first node to commit that block).

**Test.** `a_transaction_of_a_discarded_block_is_gossiped_again_while_the_next_block_contains_it`.

**Cost.** Up to two passes over all pending transactions every 5 s, instead of over the waiting ones. No format changes.
