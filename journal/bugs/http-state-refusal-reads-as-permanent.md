# A refusal for funds or keys read as permanent

**Found by** an independent, model-run test of the core. It remained after `http-cut-off-node-refuses-resend.md`.

**Symptom.** `unfunded_fee`, `state_full` and `unauthorized_signer` had `"retryable": false`, although the same bytes can settle
later, or be pending on another node. `transfer` exited with 1, and the Rust SDK removed the payment from the journal.

**Cause.** `retryable` had two meanings: the transaction can still settle, and a client should keep waiting.

**Fix.** `state_full` is given only if the account has no prepaid cell in the final state, which is permanent. While pending lanes claim those
cells, the answer is `overloaded`. The other two codes are retryable. Clients recognize them by their code, also from older nodes, and still stop once every node has had a
round. They report the cause with an unknown outcome, and keep the journal entry. A consumed sequence number whose block the node cannot
report yet is `syncing`, never `invalid_transaction`; that race was only read, not reproduced.

**Tests.** `a_refusal_of_a_transaction_that_can_still_settle_is_retryable`, `lane_is_refused_permanently_only_once_the_prepaid_cells_are_final`,
and `sdk/python/tests/test_refusals.py` on real processes.

**Cost.** Such a `transfer` exits with 3. Clients of earlier releases resend until their timeout.
