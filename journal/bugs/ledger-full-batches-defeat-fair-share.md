# Full batches took every payment id of a block

- **Found by** an independent, model-run test of the ledger, on real nodes. Another account's transfer waited 7 blocks of 15 s.
- **Cause.** Shares ignored secondary ids, and a payer could overshoot its share by a batch.
- **Fix.** [Every limit is shared](../fair-sharing.md#every-limit-of-a-block), without overshoot. The script then measured one block.
- **Cost.** A second pass fills what the shares leave.
- **Test.** `full_batches_leave_others_a_share_of_the_limit_on_payment_ids` and `a_lane_leaves_others_a_share_of_the_limits_on_new_state_and_on_operations`.
