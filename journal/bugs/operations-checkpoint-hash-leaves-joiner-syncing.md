# The manual did not say which of two hashes a joiner needs

- **Found by** an independent, model-run test of the operator's tools. A joiner with the value labelled "Checkpoint hash" stayed `syncing`.
- **Cause.** `receipt checkpoint` prints two hashes, and "Joining" asked for "the hash that this prints".
- **Fix.** The manual names the boundary hash, as the node's log already did. The program is unchanged, so there is no test.
