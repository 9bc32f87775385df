# An upgrade from `9b2e6f3` that was aborted with `c5a38ba` could not be repeated

Found by an independent, model-run test of the operator's tools.

**Symptom.** Two of four signers had tried `c5a38ba` and gone back. The next upgrade waited at half of the weight.

**Cause.** The empty `node.key.upgraded-*` of `c5a38ba` does not say whether the upgrade completed, so it covers all heights.

**Fix.** A directory whose last block is newer than that file counts as a copy. Counting it as an original
[would trust a backup](operator-upgrade-retry-after-rollback-never-completes.md) after a clock error. A copy waits for every signer's report. After a completed
upgrade, a signer that started it after the last old block never reports, unless its clock was slow too.

**Test.** `a_directory_that_has_advanced_since_an_aborted_upgrade_with_c5a38ba_is_a_copy`.

**Cost.** With a third of the weight in that state, the upgrade needs every signer.
