# Setting `min_free_bytes` on a full disk freed nothing

Found by an independent, model-run test of the storage tiers. Caused by [the fix that makes pruning wait](disks-min-free-bytes-prunes-before-index.md). **Partly open.**

**Symptom.** With 4 MiB free, the payment index could not be stored, and no segment was deleted.

**Cause.** Pruning waited for a flush of 8 MiB.

**Fix.** A flush takes at most about an eighth of the free space, or one block. If the store has every block, the start first deletes an index that has only pointers, which the copies replace anyway. The log says that pruning waits, and for how many bytes.

**Remains.** A batch takes more space in the index than in the log. In the test's run, pruning freed two of five old segments, and then waited for space again. Only the deletion of the payments' last copy would go further, so the operator must free some.

**Test.** `test_node_prunes_for_space_when_it_starts_on_a_full_disk`. Its third case shows what remains, and is expected to fail.
