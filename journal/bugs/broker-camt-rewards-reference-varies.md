# Overlapping camt.053 statements book a miner's rewards twice

Open.

- **Found by** an independent, model-run test of a broker's files: the entries `1-20-R` and `1-40-R` overlap.
- **Cause.** The history has no event for a reward, so a statement books the remainder of its balance as one entry.
- **What a fix needs.** Statements can end at any height. If their entries are equal in every statement and add up to the balance, each height with a reward needs its own entry.
- **Options,** none built:
  - An entry per height needs a new API that lists rewards, and a read of every block. By computation that is about 26,000 entries a day for one of 800 miners, and 170,000 for one of four.
  - Booking at the end of fixed spans makes the booked balance differ from the ledger's. The first such statement would not open with the closing balance of an earlier release's last one.
- **Test.** `overlapping_statements_book_vote_rewards_once`, expected to fail.
