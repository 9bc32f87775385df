# A restart removed or raised the `vote_risk` of final blocks

Found on real nodes by an independent, model-run test of restarts. Synced blocks lost their bound, and bounds that had fallen rose again.

- **Cause:** A bound that was established or fell after its block was stored existed only in memory.
- **Fix:** The signing state holds those bounds, and the node reports one only after its fsync. A start applies them before the API opens. It also applies
  the final block's stored bound to its ancestors, for data of earlier releases.
- **A regression** of the first form, found by an independent, model-run test: a damaged final block ended the node at each start. That read is optional.
- **Test:** `the_signing_state_has_every_vote_risk_that_was_lowered`. The start-up path has only the reproductions on real nodes.
- **Cost:** One further write of the signing state whenever a final block's bound falls.
