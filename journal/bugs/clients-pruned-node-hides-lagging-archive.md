# A pruning node's refusal ended reads that a lagging archive node could answer

Found by an independent, model-run test of the clients.

**Symptom.** With one node of each kind and no fault, 6 of 100 dry runs of `pay`, and 8 and 14 of 100 calls of `find_transfers`, failed with a permanent `history_unavailable`.

**Cause.** The height came from the pruning node. The archive node had not reached it, and its retryable error lost to the other node's refusal.
Python's scans also did not retry.

**Fix.** `merge_errors` makes `history_unavailable` permanent only if no other node's error is retryable. Python's scans repeat retryable refusals for the failover timeout.

**Tests.** `missing_history_is_retryable_while_an_archive_node_lags` and `test_search_waits_for_a_lagging_archive_node`.

**Cost.** If all reachable nodes lack the history and another is down, the error arrives after the failover timeout, or a keyed payment's timeout, instead of at once.
