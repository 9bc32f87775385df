# Pointers to lost blocks blocked an account for good

- **Found by** an independent, model-run test of operations. After the loss of `log/`, neither an old nor a new key could pay, although a peer had the account.
- **Cause.** Each source was verified together with the index's own records, which pointed to the lost blocks.
- **Fix.** A fetch then starts at height 1. A look-up that meets such a pointer starts a fetch, and answers `syncing` meanwhile. The heights stay covered, so new ids need no peer.
- **Cost.** None.
- **Test.** `a_peer_supplies_the_batches_whose_blocks_the_store_has_lost`.
