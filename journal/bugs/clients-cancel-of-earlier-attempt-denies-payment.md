# `cancel` of an earlier id succeeded although a later attempt had paid

Found by an independent, model-run test of the clients.

**Symptom.** Exit code 0 for a lost, rejected or cancelled attempt of an idempotency key that had paid under another id.

**Cause.** `cancel` read only the target's slot.

**Fix.** In a shared lane, it reads the lane from 15 slots before the target, with the pending transactions, at the height of a node whose
finality advances. A transaction with the target's nonce or one of its rows makes the result unknown. An id reveals no nonce, so if the
target is neither pending, in a block nor in the journal, every payment that could be such an attempt counts.

**Not possible.** Recomputing the target's id from a later attempt needs its link, which is 64 bits of a lost transaction.

**Test.** `tests/sdk/cancellation.rs`, and `test_cancellation_of_an_earlier_attempt_does_not_deny_a_keyed_payment` on real processes.

**Cost.** Three more requests. For a sender with other keyed payments in that lane, cancelling an id that no node holds, or repeating a
cancellation, exits with 3. So does a node that has pruned those slots. The cancellation itself takes effect.
