# An accepted transfer read `unknown` during a sync

**Found by** an independent, model-run test with partitions under load. After the heal, the isolated node answered
`unknown (syncing)` for about 3 s for a transfer that it had accepted and that had lost its slot on the other side.

**Cause.** Sync applies blocks before the node reports them. That removed the transfer from the mempool, and nothing recorded
that the node had held it.

**Fix.** The mempool keeps the ids that it drops (`DroppedIds`). Such an id is `pending (syncing)` until the block that used its
slot is reported, also if that block came in a snapshot.

**Test.** `an_accepted_transaction_stays_pending_until_the_block_that_displaces_it_is_reported` in
`crates/nilvara-http/tests/api/visibility.rs`.

**Cost.** The node keeps the last 65,536 dropped ids.

**What remains.** After a snapshot the answer is `unknown (history_unavailable)` until the node has fetched the older blocks.
