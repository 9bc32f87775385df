# `pay` reported rows as queued that a key change had voided

- **Found by** an independent, model-run test of brokers' files. A run directly after `key rotate` exited with 0, and the rows were rejected 2 s later.
- **Cause.** The ledger rejects such instructions some blocks after the change, and until then the look-up said only `queued`.
- **Fix.** The look-up adds the reason `keys_changed`. `pay` waits for the rejection, and queues the row again. It also reports `queued`, and the result of a dry run, only after a new final block.
- **Cost.** One read of the state for each queued id. A repetition with queued rows looks them up twice, and a dry run waits for one round of finality.
- **Test.** `row_that_a_change_of_keys_has_voided_is_queued_again`, `row_is_not_reported_as_queued_by_a_node_that_does_not_advance`.
