# Blocks of no-ops exhausted the memory of every node

Found by an independent, model-run test of the ledger.

**Symptom.** About 200 NIL of valid transactions of 256 no-ops aborted nodes with 2 GiB within 11 s.

**Cause.** The relay retained final payloads up to four times `max_payload_bytes`, counted in encoded bytes. A no-op has
one encoded byte and takes 80 in memory.

**Fix.** `Transaction::compute_charged_length` counts each operation as at least 32 bytes, the figure from which a block's
limit on operations derives. The relay retains by that length, and abandons the fetch of a payload that no valid block can
have. Two other fixes were not taken: refusing several no-ops changes what the manual allows, and boxing `Transfer` breaks
programs that use the Rust SDK.

**Test.** `retained_no_ops_count_by_their_memory`.

**Cost.** None for transfers, which are longer than 32 bytes. No format or chain rule changes.
