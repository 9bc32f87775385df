# A cut-off node reported a secret history final once that history had lowered its reference rate

Found on real nodes by an independent, model-run test of the engine.

- **Cause:** The rate and the weight came from blocks that were not final.
- **Fix:** `VoteBasis` comes from final blocks, and is stored with the signing state (format 3). A node without a stored basis still trusts its first snapshot.
- **Cost:** A lasting loss of hash rate needs `consensus.reference_hash_rate`.
- **Test:** `blocks_that_are_not_final_do_not_lower_the_reference_rate_even_after_a_restart`.
