# `key rotate` refused a key that another node had just reported final

- **Found by** an independent, model-run test of payment records, on real nodes with mixed finality levels. A second rotation through the slower node failed with "cannot sign alone".
- **Cause.** The command refused after one read of the final signing policy, so it never reached the node's check of tentative blocks.
- **Fix.** Before it refuses, it reads the account again once the nodes' present tip is final. If `--timeout` ends first, the error says to retry.
- **Cost.** A wrong key is refused one finality delay later.
- **Test.** The last two rotations in `tests/scenarios/test_finality_levels.py`.
