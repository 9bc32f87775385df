# After a disk replacement, intact packs below missing blocks stayed unused

Found by an independent, model-run test of operations.

**Symptom.** The node answered 410 for every block in its own archive, because its peer had pruned a few later ones.

**Cause.** An import needs a trusted hash, and took it only from the block above the gap. A first fix also used epoch proofs, which left the packs above the last boundary.

**Fix.** Sync follows the peers' pruned headers down to the last pack. A hash in `key-state` would need no peer, but after a recovery it could name a discarded block.

**Cost.** Up to an epoch of headers per gap. Without a peer that has them, those packs stay unused, because leaked keys could have certified another branch.

**Test.** `a_new_disk_adopts_the_packs_below_blocks_that_no_source_has` and `test_new_disk_uses_its_packs_up_to_the_blocks_that_no_peer_has`.
