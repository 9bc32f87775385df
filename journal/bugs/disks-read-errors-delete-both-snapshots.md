# Two failed reads deleted both snapshots of a pruning node

- **Found by** an independent, model-run test of the storage fixes. After two transient EIOs in one start, a sole node never started again.
- **Cause.** Start-up deleted a snapshot and its state at the first failed read.
- **Fix.** It skips them, and deletes them only once it has an older snapshot, a peer's, or the blocks from the genesis on.
- **Cost.** A damaged state stays on the disk during the download. A waiting node reads its snapshots again only at a restart.
- **Test.** `test_pruning_node_keeps_snapshots_that_one_start_cannot_read`.
