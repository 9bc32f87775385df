# A healthy node refused a payment for funds or keys that another had reported final

- **Found by** an independent, model-run test of recorded histories, on real nodes: with mixed finality levels, and on `k51` without them. The error advised funding the account again.
- **Cause.** Admission reads the final state. It rechecked after one further block, and not at all with long intervals, although a node can be eight heights behind another.
- **Fix.** If a block that is not final here credits the payer with the native currency, or changes its keys, the node answers `syncing` instead of that refusal.
- **Cost.** After a refusal, the node reads each tentative block once, and checks the request twice. An underfunded payer that keeps receiving small credits gets `syncing`.
- **Test.** `tests/scenarios/test_finality_levels.py`, which fails on `1e56fed8`.
