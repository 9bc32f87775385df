# Two peers that each lacked another part of an account could not supply it

- **Found by** an independent, model-run test of pruning nodes. The account could not pay through a node that had lost its index.
- **Cause.** Only the whole outcome chain verifies, and each peer's batches were verified alone.
- **Fix.** After every single source has failed, the node merges the pages of the peers that have answered, and verifies that.
- **Cost.** A failing attempt downloads the account again from each of them, for a minute at first. One of them that lies spoils the merge.
- **Test.** `two_peers_that_each_lack_one_batch_supply_an_account_together`.
