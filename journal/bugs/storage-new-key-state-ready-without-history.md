# A signer on a new machine was ready without its old blocks

- **Found by** reading the [earlier fix](storage-replaced-node-ready-without-history.md), whose record is in `key-state`.
- **Cause.** Without that record a node cannot tell a loss from a history that it never had.
- **Fix.** A key with signer weight has run a node. If such a key starts with a new `key-state` and an empty data directory, the node expects every block, until the operator accepts the loss.
- **Open.** A key without weight, a new key and a restored backup look like a joiner of a pruned network, which must become ready.
- **Cost.** An archiving signer that moves within a pruned network, also one that pruned before, needs that acceptance.
- **Test.** `a_signer_with_a_new_key_state_has_lost_history_until_it_has_every_block_or_accepts_the_loss`.
