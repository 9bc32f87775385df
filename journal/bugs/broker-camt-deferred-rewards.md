# camt.053 stated wrong balances for miners

Fixed.

- **Found by** an independent, model-run test of the fix for [repeated rewards](broker-camt-rewards-reference-varies.md). A miner that had spent the day's rewards got a negative closing balance, and statements that continued by height never booked rewards.
- **Cause.** That fix left an unfinished day's rewards out of the closing balance.
- **Fix.** The deferral is deleted, so every statement has the ledger's balances.
- **Cost.** Overlapping statements of an unfinished day count its rewards twice again.
- **Test.** Both reproductions pass on real nodes. `overlapping_statements_of_whole_days_book_vote_rewards_once` checks the balances of a statement that ends within a day, but not through the command line, which held the deferral.
