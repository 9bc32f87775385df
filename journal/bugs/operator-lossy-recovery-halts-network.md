# One old client or signer ended a network that had recovered from backups

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** After a recovery that omitted final blocks, a client's proof of one of them, or the returning signer, halted all survivors or kept them `syncing` for good.
- **Cause.** The engine ignored the replaced signers' commits, but sync compared only hashes and heights.
- **Fix.** By [the table of evidence](../rival-histories.md), those commits are superseded. The client gets `conflict`, and the node neither halts nor waits. A client's proof that arrives before the approval also blocked every recovery. After 60 s it now allows a confirmed one, and the status names the omitted height.
- **Cost.** The omitted blocks stay lost, as the operators' confirmation states.
- **Test.** `the_blocks_that_a_confirmed_recovery_omits_neither_halt_nor_stop_its_follower_nor_are_stored`, `a_recovery_ends_the_wait_for_the_proven_block_of_a_client_that_no_peer_has`, `a_proven_block_that_no_node_has_allows_only_a_confirmed_recovery`.
