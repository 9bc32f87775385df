# Overlapping camt.053 statements booked a miner's rewards twice

Fixed for statements of whole days. Open for those that start or end within a day.

- **Found by** an independent, model-run test of a broker's files: the entries `1-20-R` and `1-40-R` overlap.
- **Cause.** The history has no event for a reward, so a statement booked the remainder of its balance as one entry.
- **Fix.** Each day has its own entry, with the reference that its daily statement has always had.
- **Cost.** A miner's statement of several days reads its history twice.
- **A failed attempt.** A statement by date left an unfinished day's rewards out of its entries and its closing balance. An independent, model-run test then got a negative balance for a miner that had spent them, and balances that did not chain when the next statement continued by height. A wrong balance is worse than the repeated entry, so that was removed.
- **Why the rest stays.** A statement can start and end at any height. If entries are equal in every statement and add up to the ledger's balances, each height with a reward needs its own: by computation 26,000 a day for one of 800 miners, and 170,000 for one of four.
- **Tests.** `overlapping_statements_of_whole_days_book_vote_rewards_once`. `overlapping_statements_book_vote_rewards_once` is expected to fail.
