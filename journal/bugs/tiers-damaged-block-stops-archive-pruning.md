# One damaged block stopped all pruning for space

Found by an independent, model-run test of the storage tiers. Caused by [the fix that makes pruning wait](disks-min-free-bytes-prunes-before-index.md).

**Symptom.** With an archive and `min_free_bytes`, no segment was deleted after a block that no peer had.

**Cause.** Its pack could not be built, and the log is released only in order.

**Fix.** After twelve times `archive_timeout` on a short disk, the node packs the blocks around the unreadable ones, and releases their segment. Each pack has its own timer: with the first fix's single one, damaged packs waited one after another, and the independent test still failed.

**Cost.** The damaged bytes are deleted.

**Test.** `pruning_for_space_archives_the_blocks_around_one_that_no_peer_repairs`. Only the independent test covered several damaged packs.
