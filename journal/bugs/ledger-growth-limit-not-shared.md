# One backlog took a block's whole limit on new state

- **Found by** an independent, model-run test of the ledger, on real nodes. Behind 307,200 payments, another account's payment to a new address waited 251 heights.
- **Cause.** Shares counted only bytes and use units.
- **Fix.** [Every limit is shared](../fair-sharing.md#every-limit-of-a-block). The script then measured 2 heights and 2.5 s, the same as to an existing account, at a load average of 118.
- **Cost.** Beyond a quarter of the limit, a block is not in arrival order.
- **Test.** `a_busy_sender_leaves_others_a_share_of_the_limit_on_new_state` and `the_backlogs_of_many_senders_leave_a_later_sender_its_share_of_new_state`.
