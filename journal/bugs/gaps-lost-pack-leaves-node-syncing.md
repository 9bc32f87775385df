# One lost pack at a peer made a pruning node answer "retry later" for good

- **Found by** an independent, model-run test of the [fetch of skipped history](tiers-served-history-gap-never-filled.md), before any release had it.
- **Symptom.** Every missing height answered 503 `syncing`, and the node asked the peer again every second.
- **Cause.** The peer claims the heights of a pack that it has lost. A failing backfill counts as temporary, which is right only for blocks that the node must have.
- **Fix.** After 20 attempts at one skipped range, the node tries only every 30 s. Until its next start, that fetch affects neither readiness nor answers, so those heights answer 410 until they are stored.
- **Open.** The heights below the lost pack are not fetched, because only its headers link them to the node's history.
- **Test.** `skipped_history_that_no_peer_delivers_stops_counting_as_a_backfill`.
