# A pruned node refused the resend of a settled batch

- **Found by** the history check `idempotent_resend`, in `fault-suite --nodes 8 --seed 3 --scenario pruning` at `85d4e4b`: 22 of 2,248 resends. The other 28 scenarios passed.
- **Cause.** The node had pruned the batch's block, so it could not return the outcome, and passed on the mempool's permanent `outdated_batch`. A program could read that as a failure.
- **Fix.** A node that lacks a block in which a batch may lie answers `unknown (history_unavailable)` without a refusal, as for a plain transaction. The look-up by id still gives the outcome.
- **Cost.** On such a node, a call for a draft or an offer that has become invalid waits for its deadline or timeout, instead of ending at once.
- **Test.** `a_batch_in_a_missing_block_is_unknown_and_its_resend_is_not_refused`, which fails without the fix.
