# `find` denied a final transfer after a failover

Found by an independent, model-run test of the clients.

**Symptom.** `find --node A,B` exited with 1 for a transfer that had become final on A during its wait. A was killed after the wait, and B was partitioned
but did not withhold finality yet.

**Cause.** The second search read the account again, and so used B's lower height.

**Fix.** The wait returns its account, and `scan_transfers` reads up to that height or fails. A `from_height` above the next height also gave an empty search,
and is now an error in `find` and both SDKs.

**Tests.** `test_find_denies_nothing_if_the_node_lacks_the_height_of_its_wait`, and `from_height_above_the_chain_is_an_error` in both SDKs.

**Cost.** After such a failover, `find` retries for 20 s and exits with 3.
