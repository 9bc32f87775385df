# A large unfunded transaction was never rejected

- **Found by** an independent, model-run test of the shares of a block, on real nodes. No release had it.
- **Cause.** A transaction above a quarter of the limit on new state first ran in [the second pass](../fair-sharing.md#every-limit-of-a-block), and timeouts expired only in the first.
- **Fix.** They expire after the second too, unless a transaction that is still excluded may hold the funds.
- **Cost.** One more pass over the candidates, only if such a timeout is due. While a backlog uses all new state, such a transaction still waits, as it did before.
- **Test.** `an_overdraft_that_only_the_second_pass_executes_is_rejected_after_its_timeout`.
