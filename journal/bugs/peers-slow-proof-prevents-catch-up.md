# A slow proof kept a node from catching up

- **Found by** an independent, model-run test of faulty peers.
- **Symptom.** A peer claimed a false height and sent its proof at 1 kB/s. After a later partition the node stayed behind for 69 s, beside three honest peers that had its next block.
- **Cause.** The replay kept asking for the height at which it had started. The honest peers had pruned that, and an attempt without a rival had no deadline.
- **Fix.** An attempt below a minimum rate fails, under [the downloader's rule](../sync-rate.md). A replay skips the heights that the engine stores meanwhile, and ends once that is over 24 heights above its proofs.
- **Cost.** A sole source that sends under about 14 kB/s is not asked for 30 s, unless the node's other links are as slow.
- **Tests.** `a_slow_proof_of_pruned_heights_does_not_prevent_a_later_replay`. The real node caught up in 4 s, among nodes and a mock peer of `1e56fed8`.
