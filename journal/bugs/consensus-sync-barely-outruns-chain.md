# Behind a long delay, sync was barely faster than the chain

- **Found by** an independent, model-run test of consensus.
- **Symptom.** After 55 s of downtime behind a delay of 1.9 s, a node was still 250 heights behind after 170 s.
- **Cause.** A replay fetched 16 blocks per round trip. The engine also dropped all gossip while it was over 192 heights behind, so sync had to chase the tip.
- **Fix.** A replay fetches runs of blocks and several proofs at once, under [the downloader's rule](../sync-rate.md). The engine keeps the newest 128 heights of gossip.
- **Cost.** A serving node compresses the blocks of a replay, as it does for a backfill. An engine that is far behind holds 128 more blocks without their payloads.
- **Tests.** `a_replay_is_twice_as_fast_as_the_chain_at_the_delay_bound`, `the_gossip_that_arrives_far_above_the_tip_continues_the_blocks_from_sync`.
