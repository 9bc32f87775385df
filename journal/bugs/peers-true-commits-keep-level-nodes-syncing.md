# True proofs of fresh commits kept level nodes syncing

- **Found by** an independent, model-run test of faulty peers.
- **Symptom.** One peer without weight claimed a height just ahead, and answered with the true certificate as soon as it existed. Its neighbours were `syncing` for 23 to 53% of the time, and their finality paused for up to 17 s.
- **Cause.** Sync reported any proven height above the engine's, whose status is up to 100 ms old. Each report restarted the hold of `2Δ`. A block that sync stores before the engine, or a client's proof, had the same effect.
- **Fix.** While the engine commits by itself, it gets 1 s for a proven lag of up to 24 heights. Sync fetches no block meanwhile, and ends a replay that the engine has overtaken. [Clients' proofs](histories-client-proof-stops-level-node.md) get more time.
- **Cost.** A small lag behind an advancing engine is fetched 1 s later.
- **Test.** `true_proofs_of_fresh_commits_neither_stop_a_level_node_nor_replace_its_engine`.
