# A chain of payments was rejected if one account needed five credits

Found by an independent, model-run test of the ledger.

**Symptom.** After a partition of 8 s, C's payment was rejected for lack of funds, and the next transaction of the same block
delivered those funds.

**Cause.** To bound its work, selection executed a deferred candidate again for only four credits to its debtor. The candidate
then waited for its own deadline, and a dependent with an earlier deadline expired first.

**Fix.** After four retries, a credit postpones the candidate instead of dropping it. Postponed candidates run before any
rejection, and at the end of the block. A budget of four executions per candidate bounds that work; when it is used up, the
block rejects nothing more. Only a transaction that settles counts as a credit. Otherwise overdrafts that pay each other would
use up the budget in every block.

**Tests.** `chain_settles_after_a_stall_however_many_credits_an_account_needs`, and
`overdrafts_that_pay_each_other_are_rejected_in_one_block` for the budget.

**Cost.** A leader executes a candidate up to four more times on average, in the worst case. No chain rule changes.
