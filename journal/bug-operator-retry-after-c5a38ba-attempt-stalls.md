# An upgrade from `9b2e6f3` that was aborted with `c5a38ba` cannot be repeated (open)

Found by an independent, model-run test of the operator's tools.

**Symptom.** Two of four signers had tried `c5a38ba` and gone back. The next upgrade waited at half of the weight.

**Cause.** The empty `node.key.upgraded-*` of `c5a38ba` does not say whether the upgrade completed, so it covers all heights.

**Fix.** None. Comparing its time with the last block's [would trust a backup](bug-operator-upgrade-retry-after-rollback-never-completes.md) after a clock error.

**Test.** The expected failure `a_directory_that_has_advanced_since_an_aborted_upgrade_with_c5a38ba_is_an_original`.
