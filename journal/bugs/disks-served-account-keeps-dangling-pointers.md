# A served account kept pointers to blocks that pruning then deleted

- **Found by** an independent, model-run test of the storage fixes. The node started to prune and to serve the account in one restart, and no longer answered for its paid keys.
- **Cause.** Such a node indexes no old block again, and the account counted as complete because its pointers still resolved.
- **Fix.** On a node that prunes, pointers verify nothing, so the batches are copied. Pruning by age waits until each served account has been tried, and the index is flushed.
- **Cost.** That wait at each start.
- **Test.** `a_node_that_starts_to_prune_and_to_serve_an_account_copies_its_old_batches`.
