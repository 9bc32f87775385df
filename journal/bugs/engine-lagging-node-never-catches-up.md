# During `low_hash_rate`, a restarted node stayed 130 heights behind

Found on real nodes by an independent, model-run test of the engine.

- **Cause:** Peers keep 128 committed heights unstored, and the engine fetched only 64.
- **Fix:** The fetch limit is the unstored limit plus 64. `is_signing` still ignores a catch-up.
- **Cost:** Up to 192 fetched blocks in memory.
- **Test:** `a_node_fetches_all_committed_blocks_that_its_peers_have_not_stored`.
