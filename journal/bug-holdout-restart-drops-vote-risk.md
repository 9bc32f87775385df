# Synced blocks lost their `vote_risk` at a restart

Found on real nodes by an independent, model-run test of restarts.

- **Cause:** Their bound was only in memory.
- **Fix:** A start applies the final block's stored bound to its ancestors. A bound that fell after that block was stored is still lost until the next one is established.
- **Cost:** One block read per start.
- **Test:** None in the repository; only the reproduction on real nodes.
