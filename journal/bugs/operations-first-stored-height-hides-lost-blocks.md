# `first_stored_height` claimed blocks that the node knew to be lost

- **Found by** an independent, model-run test of operations. After a restore without the oldest packs it stayed 1, and the manual lets an operator erase another copy on that answer.
- **Cause.** It counted every pack of the catalog and every listed segment.
- **Fix.** It lies above the lost segments and damaged packs that await a repair, and above an archive without its marker. The first scrub after a start has no pauses.
- **Cost.** Two length checks per pack at each start. Until they end, the height can still be too low.
- **Test.** `the_first_intact_height_is_above_lost_packs_and_a_missing_archive`.
