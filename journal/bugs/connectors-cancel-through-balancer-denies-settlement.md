# `cancel` denied a settled transfer of `9d47542`

**Found by** an independent, model-run test of the connectors.

**Symptom.** Behind a load balancer with one syncing node, it exited with 0.

**Cause.** That of [the repeated `--retry`](leads-retry-through-balancer-pays-again.md).

**Fix.** The same.

**Test.** `settled_transaction_of_an_earlier_release_is_not_retired_by_a_node_that_lacks_it`.

- **Cost.** None known.
