# A payment that was refused for its new lane stayed in the journal

**Found by** an independent, model-run test of the ledger's promises, on real processes.

**Symptom.** Every identical call, in any lane, resumed the refused transaction and ended as unknown.

**Cause.** Only a first call of the Rust SDK removed a refused entry.

**Fix.** After a refusal, both SDKs read the final state. If the transaction's slot is unused, and it has expired or its lane can never open,
they remove the entry and report that the payment was not made. They never sign again by themselves, because two joined calls would both do so.

Two rules of the node make that reading exact:

- It refuses every sequence number of a lane that can never open. Later ones used to wait behind the gap.
- Before the first block of version 3, it computes prices with the capacity that this block will set. A pool used to look full for good.

**Tests.** `test_payment_in_a_lane_that_can_never_open_leaves_the_journal`, `test_refused_transfer_leaves_the_journal_once_it_has_expired`,
`no_lane_is_refused_permanently_before_the_first_block_of_version_3`.

**Cost.** Up to four reads after a refusal. A payment whose lane is only too expensive stays unknown until the sender is funded, or until it
expires (an hour by default). Anyone who holds its bytes can fund the sender and settle it until then, so releasing it could pay twice.
