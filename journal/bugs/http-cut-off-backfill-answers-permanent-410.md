# A node that was cut off during its backfill answered a permanent 410

**Found by** an independent, model-run test of the network, as a gap in the fix of `ledger-partitioned-node-refuses-final-transaction.md`.
`/v1/blocks/1` was 503, then 410 during the partition, and 200 after it.

**Cause.** "No peer offers the missing blocks" and "nothing is missing" were one state, and a node without peers has the first.

**Fix.** `BackfillState` separates them. Without a source, the answer is permanent only while finality advances.

**Test.** `missing_history_is_retryable_while_the_node_may_fetch_it` in `crates/nilvara-http/tests/api/lag.rs`.

**Cost.** While its finality is withheld, a node answers a retryable 503 even for blocks that no peer holds.

**What remains.** A current node answers 410 for blocks whose only holder connects later. A retryable answer would make followers wait
silently for blocks that may exist nowhere.
