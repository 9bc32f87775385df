# A payment that became final through a later certificate had no valid receipt

- **Found by** an independent, model-run test of consensus, on real nodes, with a threshold of 83% and a signer that restarted.
- **Cause.** The block was stored at once with its own weak certificate, and the proof route served only that.
- **Fix.** A block [waits for a sufficient certificate](consensus-slow-signer-stops-finality.md), and is stored with it. For a block that was stored earlier, also by a release, the route extends the proof to the epoch's next sufficient certificate.
- **Cost.** That request reads each certificate in between, at most an epoch's.
- **Tests.** `blocks_that_a_signer_has_missed_are_stored_with_the_later_certificate_that_makes_them_final`, which fails without the fix, and `each_block_keeps_a_sufficient_proof_if_its_epoch_has_a_later_one`.
- **Remains.** If no later certificate of the block's epoch suffices, its receipt would need the next epoch's, which no receipt version can hold. `each_block_has_a_sufficient_proof_if_a_later_epoch_has_one` is expected to fail.
