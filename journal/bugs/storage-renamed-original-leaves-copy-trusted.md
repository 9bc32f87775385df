# The copy of a trial upgrade stayed trusted beside its renamed original

Found on real processes by an independent, model-run test of the storage's fixes.

**Symptom.** After a trial and a return to `c5a38ba`, three of four signers ran `mv data data.old && mv trial data`. They finalized a double spend.

**Cause.** [The check for a newer original](storage-stale-trial-copy-double-spend.md) required the ctime that grants trust, which a rename changes.

**Fix.** Withdrawing trust needs only a directory of format 2 with a signature of the key and a block that are both newer than the marker.

**Test.** `the_copy_of_a_trial_is_untrusted_beside_a_newer_original_that_was_renamed`.

**Cost.** None. Four real nodes that had all returned to backups at once, which stalls `c5a38ba` like any such restore, resumed with their upgraded directories beside those.
