# An audit node stored blocks without signatures from one faulty peer

- **Found by** an independent, model-run test of clients' histories.
- **Symptom.** A node that keeps every signature caught up, and 34 to 40 of about 330 blocks lacked theirs, although two honest peers had them.
- **Cause.** A pruned block has the same hash, and sync took the first valid answer.
- **Fix.** For a height whose signatures the node keeps, replay and backfill accept a pruned block only if every other responsive holder has failed, or has pruned its last block too.
- **Cost.** Up to one further download per peer when all have pruned.
- **Test.** `a_pruned_block_is_accepted_only_if_no_peer_has_its_signatures`.
