# Compaction deleted the only sufficient certificate of a payment

- **Found by** an independent, model-run test of recorded histories, on real nodes. With a threshold of 83%, receipts from just before a signer's restart verified until their segment was compacted.
- **Cause.** Compaction and the archive keep one certificate for many blocks, which they selected by position alone. It could be one with too little weight.
- **Fix.** Both also keep each sufficient certificate that an insufficient one follows. `commit_threshold.rs` decides which suffice.
- **Cost.** One more certificate per outage. Packing reads each stored certificate, and both need the previous epoch's proof.
- **Test.** `each_block_keeps_a_sufficient_proof_if_its_epoch_has_a_later_one`, which fails without either part.
- **Remains.** A backfill takes one certificate per range from its peer. The receipt then comes from a later certificate of the epoch, or from another node. What a release has dropped is gone.
