# A verifier counts the blocks before an upgrade within its epoch as lost work (open)

**Found by** an independent, model-run test of receipts after upgrades.

**Symptom.** After an upgrade from `9b2e6f3` at height 240, with epochs of 50 blocks, 6 of 11 receipts of a replaying joiner verified at a `signer_risk` of 1 (real nodes, one run).
A founder's receipts had larger certificates, and passed. The risk is overstated for at most one signer window. An upgrade from `c5a38ba` did not show it.

**Cause.** `ProofHistory::compute_included_share` and its Python counterpart divide the votes after the upgrade by the duration of the whole epoch.
The included share was 0.05, and the thresholds 0.83 and 0.88 instead of 0.64 and 0.69. `InclusionHistory::add_skipped_epochs` has the same division, but stalled no joiner in two runs.

**Considered, not implemented.** Ignoring that epoch's vote count would hide a real outage between the upgrade and the boundary, and so understate the risk.
Scaling the duration needs a proven time of the upgrade, which `ProofHistory` lacks.

**Test.** `the_blocks_before_an_upgrade_within_its_epoch_are_no_lost_work` is expected to fail. It edits the vote counts of a healthy window, and runs no upgrade.
