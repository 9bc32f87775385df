# A cut-off node reported a secret history final once that history had lowered its reference rate

Found on real nodes by an independent, model-run test of the engine. A review found the same through snapshots.

- **Cause:** The rate and the node's weight came from blocks that were not final, or from any certified snapshot.
- **Fix:** `VoteBasis` is stored with the signing state (format 3). Only final blocks decide whether the node waits for `vote_risk`. The rate rises with
  any committed epoch, and falls only with final blocks that met the bound, by 1/64 per window. A node without a basis takes no lower rate than the genesis rate can have
  fallen to, by the snapshot's height and by its own clock. It also waits if its founding weight requires that.
- **Two regressions** of the first form, found by an independent, model-run test: a node without hash rate had no anchor, so its basis never changed. It stayed
  `syncing` after its weight had aged out, or kept a peak rate for good. Such a node [mines single anchors](engine-signer-without-hash-rate-never-final.md).
- **Tests:** `blocks_that_are_not_final_do_not_lower_the_reference_rate_even_after_a_restart`,
  `a_first_snapshot_sets_neither_a_lower_reference_rate_nor_an_exemption_from_the_vote_bound`,
  `the_reference_rate_of_a_node_without_hash_rate_falls_like_that_of_the_miners`.
- **Cost:** A lasting fall below 41% of the reference rate needs `consensus.reference_hash_rate`, since a node cannot tell it from a secret history. The log names that setting.
  That includes a fall that is spread over days, which the release before followed by itself. The test that found the second regression lowers the rate to 31% within two windows, so its new signer still needs the setting. With it, that signer finalizes (one run on real nodes).
- **Remains:** A key that is no founder's, on an empty disk, takes its weight from its first snapshot. A rate that grew while a node was cut off is unknown to it.

## Nodes that do not wait

Large and small signers were exempt from the bound, until [a later fix](k75-large-and-small-signers-skip-vote-bound.md).
