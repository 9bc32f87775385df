# A fork older than the signer window never halted

- **Found by** an independent, model-run test of earlier leads.
- **Symptom.** Two sides that had been apart for three windows connected, and both kept their spend of one balance final.
- **Cause.** Sync dropped every conflict at or below the node's own checkpoint, so that old keys could not halt it.
- **Fix.** By [the table of evidence](../rival-histories.md), such a fork halts the node once it gains fresh work, and raises `NilvaraRivalHistory` at once.
- **Cost.** The node downloads the rival's headers since the fork, about 25 KB per 128 heights.
- **Test.** `a_fork_below_the_own_checkpoint_halts_the_node_only_with_fresh_work`.
