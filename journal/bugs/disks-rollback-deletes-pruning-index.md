# One start of `1e56fed8` deleted an upgraded pruning node's index

- **Found by** an independent, model-run test of the storage fixes.
- **Cause.** The new manifest had replaced `manifest-1`, without which that release deletes all tables.
- **Fix.** A node that copies transactions writes `manifest-1` too. The next upgrade verifies its fetched accounts again.
- **Cost.** A third manifest write per flush on such nodes.
- **Test.** `an_index_of_release_1e56fed8_keeps_its_entries_but_claims_no_fetched_batch`.
