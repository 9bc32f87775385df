# A pruning node never fetched its served accounts' history below `retained_heights`

- **Found by** an independent, model-run test of the storage tiers.
- **Symptom.** After a snapshot had skipped blocks, or on a new disk, their heights answered 410 for served accounts too, although a peer had them.
- **Cause.** The backfill stopped at the heights that pruning keeps.
- **Fix.** It then continues downward through the heights that have no extract. Those blocks go from the download's temporary file straight into an extract, once the header above links them.
- **Rejected, by reading.** Storing them in the fetched tier, as the repair of an extract does. Pruning waits for the lowest unextracted block, so a download from the top would hold it for the whole gap.
- **Cost.** A pruning node with served accounts downloads every old block that a peer offers, one range of 128 heights at a time, also once after its upgrade. `/v1/ready` fails meanwhile. An account that is added later does not get the heights that have an extract.
- **Tests.** `a_pruning_store_fetches_the_history_of_served_accounts_that_a_snapshot_has_skipped`, `skipped_blocks_of_another_branch_do_not_enter_the_history_of_served_accounts`.
