# Pruning for space overtook the payment index and the archive

Found by an independent, model-run test of disk faults.

**Symptom.** After `min_free_bytes` was set on a filling disk, old keys and new ones failed with `history_unavailable`. With an archive, blocks went before it had them.

**Cause.** Pruning for space ignored both. A first fix waited only while half of `min_free_bytes` was free, because the index wrote nothing below that.

**Fix.** [Pruning always waits](../history-tiers.md#what-pruning-waits-for). The copies that it waits for may use the last free bytes.

**Cost.** Availability: if the archive is down, or the index cannot be written or fills the disk, the node stops like a default one instead of deleting the only copy.

**Test.** `test_pruning_for_space_first_copies_the_payments_into_the_index`, `pruning_for_space_waits_for_the_pruning_limit` and `pruning_for_space_waits_for_the_archive_and_lets_it_take_recent_blocks`.
