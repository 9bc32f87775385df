# Two stalled histories both stayed final

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** One node of each of two rival recoveries was down while their signers met and halted. Afterwards, connected to each other, both reported their spend of the same funds final.
- **Cause.** A superseded history halts a node only with fresh work, which the first halts had ended.
- **Fix.** A node with a proven superseded rival [withholds the outcomes from the fork on](../rival-histories.md#two-stalled-histories) while its own finality is stalled.
- **Cost.** During any stall, and until the first final block after a start, a peer with a dead branch or with old keys makes those outcomes pending or unknown.
- **Test.** `a_rival_recovery_disputes_the_final_blocks_only_while_the_own_history_is_stalled`.
