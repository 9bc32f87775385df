# A lagging node answered `not_found` for a final block

- **Found by** an independent, model-run test of clients' histories. An epoch's state even got a permanent 404.
- **Cause.** Two routes built their own errors, and the look-up of a transaction ignored a running backfill.
- **Fix.** They use `create_not_final_error` and `may_fetch_history`, like the other routes.
- **Cost.** None.
- **Test.** `what_a_later_block_may_bring_is_a_retryable_error`, which had expected the 404 of a block, and `missing_history_is_retryable_while_the_node_may_fetch_it`.
