# One damaged finality proof ended every start

- **Found by** an independent, model-run test of storage. Ten starts in a row exited, beside a healthy peer.
- **Cause.** The engine read the proofs above the snapshot after start-up could no longer roll the log back.
- **Fix.** The replay reads them first. A boundary falls back to its epoch proof, and other damage rolls the log back like a damaged block.
- **Cost.** One more read per replayed epoch.
- **Test.** `test_node_starts_with_damaged_proofs_above_its_snapshot`.
