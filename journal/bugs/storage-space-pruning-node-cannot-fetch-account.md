# A node that prunes for space could not fetch a busy account

- **Found by** an independent, model-run test of storage. The account could not pay after one index file was lost.
- **Cause.** A copy required 1 GiB above `min_free_bytes`, which such a node never has.
- **Fix.** A copy may use the space that the index may, less its own size.
- **Cost.** A fetch can make the node prune blocks for the space that the account takes.
- **Test.** `a_copy_needs_free_space_in_proportion_to_its_size`.
