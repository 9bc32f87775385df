# A miner's past balance fell at the full native supply

**Found by** a reading, and shown on real processes by an independent, model-run test of the leads: the balance at one final height
read 682,000, 197,000 and 0 instead of 1,170,000.

**Cause.** Past balances subtracted a reward for every later vote, also for those that the supply limit left unpaid.

**Fix.** If the opening supply plus the largest possible rewards could reach 2^64, the node follows the supply through the blocks,
and counts only the paid votes. The current supply cannot decide that, because fees lower it again.

**Test.** `past_balances_count_only_the_rewards_that_the_supply_allowed` in `crates/nilvara-http/tests/api/statements.rs`.

**Cost.** A miner's past balance reads the file of opening balances once. On a network near the limit it reads every block, and is
`history_unavailable` on a pruned node or if the accounts are nearly full too.
