# A stale checkpoint lowered a waiting joiner's reference rate with blocks above it

Found by an independent, model-run test of the engine, on real nodes. A regression of the [fix for waiting joiners](consensus-waiting-joiner-ignores-new-checkpoint.md).

**Symptom.** A joiner waited after the hash rate had fallen to an eighth. It restarted with a checkpoint that was 47 signer windows old, halved its reference rate, and finalized.

**Cause.** Any checkpoint above the stored rates discarded them. The node derived new ones at its snapshot, however far that was above the checkpoint.

**Fix.** The new rates are at least the stored ones after the epochs up to the checkpoint. Since the stored ones may have risen during those epochs, they are also at least
the snapshot's rate without its decay above the checkpoint. Neither floor exceeds the stored rate. A later checkpoint continues from the earlier one.

**Rejected.** Discarding the rates only if the checkpoint covers the snapshot: a checkpoint that is one snapshot old would change nothing.

**Test.** `a_stale_checkpoint_lowers_a_stored_reference_rate_only_by_the_epochs_that_it_covers` fails without the fix.

**Cost.** Such a joiner waits until it has a checkpoint that covers the fall.

**Limit.** The second floor comes from `vote_work`, as at a new joiner, and can be half a unit per vote too low: an eighth in the test.
