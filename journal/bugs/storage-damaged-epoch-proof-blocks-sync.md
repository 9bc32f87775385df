# A damaged epoch proof stopped sync

Found by an independent, model-run test of real nodes. With one bit flipped in the newest epoch proof, a restarted node stayed `syncing`,
because every sync job needs that signer table and nothing fetched it.

The store records each epoch whose proof a read finds damaged or missing. Sync fetches it, verifies it with the previous table, and requires
the boundary that the node's own header or next certificate names. So leaked keys of an old epoch cannot substitute another table.

Test: `damaged_epoch_proofs_are_fetched_before_the_node_catches_up`. There is no cost in speed, format or protocol.

An independent test of this fix found that a node stayed `syncing` if the repaired proof was that of its `consensus.checkpoint`. The search for the
checkpoint is repeated after a repair (`a_repaired_epoch_proof_supplies_the_checkpoint`).

Adjacent damaged proofs below the held headers have [a weaker check](sync-adjacent-epoch-proofs-never-repaired.md).
