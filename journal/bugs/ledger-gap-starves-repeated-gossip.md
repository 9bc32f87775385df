# Transactions behind a gap kept newer ones from being gossiped again

**Found by** a model-run reading, and shown on two real nodes. An observer held 18,000 transactions behind a gap, and accepted another one
while the miner was stopped. It was still pending 70 s after the miner's start. With the fix it was final after 4.5 s (one run each).

**Cause.** Each round repeated only the oldest 16,384 transactions of the node's clients.

**Fix.** The executable ones come first.

**Test.** `transactions_behind_a_gap_do_not_keep_a_newer_one_from_being_gossiped_again`.

**Cost.** Up to one more pass over the waiting transactions every 5 s.
