# `cancel` of a batch ignored its timeout, and never resolved after an older row

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** With one node paused, 100 referenced transfers took 35 s with `--timeout 5s`. A rejected transfer whose reference an older row had paid gave exit code 3 for good.

**Cause.** Regressions of the search for rows. It asked all nodes three times per transfer without a deadline, and began at height 1 for a target in a block.

**Fix.** The ends of all lanes come from the account. The search ends with the timeout, and begins at the target's `read_height`.

**Test.** `test_cancellation_of_a_batch_does_not_ask_all_nodes_for_each_transfer`, `cancelling_a_rejected_or_blocked_transfer_does_not_deny_a_keyed_row`.

**Cost.** The answer is unknown if the search outlasts both the timeout and 5 s.
