# A signer with `hash_rate = 0` and a slow link reported nothing final

Found on real nodes by an independent, model-run test of the engine. With 800 ms of delay the signer stayed `syncing`.

- **Cause:** It waited for `vote_risk`, but had no anchor: it mined no vote, and its prepares came too late for any block.
- **Fix:** A waiting node whose chain has had no new anchor of its own for 2,000 vote intervals mines one vote.
- **Rejected:** Exempting such a node from the bound, which would let it finalize a secret history. Carrying late prepares needs a new block format.
- **Tests:** `a_signer_without_hash_rate_finalizes_after_its_weight_has_aged_out_during_its_absence`, `a_miner_without_hash_rate_mines_only_an_anchor`.
- **Cost:** Such a node finalizes in steps of about 4 s on `fast`, and does under 1/2,000 of the work until its weight has aged out (computed).
