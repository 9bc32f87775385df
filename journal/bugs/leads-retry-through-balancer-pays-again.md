# `--retry` paid a settled transfer of `9d47542` again

**Found by** an independent, model-run test of the leads from a reading of the code.

**Symptom.** Behind a load balancer with one syncing node, two of three transfers were paid twice.

**Cause.** `unknown (syncing)` counted as proof that the transaction had not settled. `not_seen` is none either, because a status states no height and can come from a cut-off node.

**Fix.** Only an account, read at a height after the upgrade, whose lane has not used the sequence number is proof. Each request is repeated singly, since a sequence of three always met the syncing node.

**Test.** `settled_transaction_of_an_earlier_release_is_not_retired_by_a_node_that_lacks_it`, `test_guarded_entry_of_a_release_pays_once_from_any_copy`.

- **Cost.** None known.
