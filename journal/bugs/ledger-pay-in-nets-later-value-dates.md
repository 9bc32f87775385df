# `pay_in` offset a debit against a trade with a later value date

- **Found by** an independent, model-run test of the ledger, on real nodes. Both parties of a swap read 0, and its first leg expired.
- **Cause.** The totals ignored `not_before_ms`. They also counted trades that had expired, or that a change of keys had voided, until a block resolved them.
- **Fix.** `pay_in` is the largest shortfall if each instruction settles as soon as it may. The totals use the ledger's own rule for what can still settle.
- **Rejected.** The largest shortfall at the account's own deadlines, which is lower. A counterparty can need a trade earlier, for a deadline that this account does not see, and its `pay_in` counts that trade.
- **Cost.** A debit that is due now counts in full, even if a later credit would arrive before its deadline.
- **Test.** `a_pay_in_counts_only_the_credits_that_can_settle_with_a_debit`, which fails without the fix.
