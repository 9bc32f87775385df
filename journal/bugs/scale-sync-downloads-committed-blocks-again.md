# Sync downloaded the blocks that the node had already committed

- **Found by** an independent, model-run test of scale.
- **Symptom.** A node that was paused with 21.6 MB of committed blocks, which were not final yet, fetched all of them again.
- **Cause.** A replay starts at the stored block, and a syncing engine stored a committed block only once it was 128 heights deep.
- **Fix.** A syncing engine stores its committed blocks at once, without making them final. A replay waits up to a second for that, and skips every height that the store reaches.
- **Cost.** Those blocks become final only with a later one, as those from sync do.
- **Tests.** `a_syncing_engine_stores_the_blocks_that_it_has_committed`, `a_replay_skips_the_blocks_that_the_engine_has_committed`.
