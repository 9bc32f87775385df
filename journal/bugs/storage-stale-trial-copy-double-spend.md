# The copy of a trial upgrade stayed trusted

Found by an independent, model-run test of the storage's fixes.

**Symptom.** Three of four signers tried this release on a copy, returned to `c5a38ba` and their originals, and later started the copies by
mistake. The copies were trusted, and finalized a double spend.

**Cause.** `c5a38ba` does not know `key-state`, so the marker still names the copy's log.

**Fix.** A start looks beside the data directory and beside `key-state` for an original with which `c5a38ba` has signed since the marker. If there is
one, the disk is untrusted. It uses the times of the check that [trusts that original](operator-second-upgrade-after-rollback-stalls.md), so a backup there costs no trust.

**Test.** `only_an_original_that_is_newer_than_the_last_use_of_its_key_is_trusted`.

**Cost.** A start reads the last segment of each such directory of the key.

**Remains.** An original elsewhere is [an old machine's case](operator-old-machine-after-move-double-spend.md).
