# A node with `min_free_bytes` exited on a full disk

- **Found by** an independent, model-run test of recorded suspicions. It stayed down when the space returned.
- **Cause.** Such a node was excluded from the restart, and start-up wrote files before it pruned.
- **Fix.** It restarts once there is space, or after 5 s, and prunes as soon as its store is open.
- **Cost.** None.
- **Test.** `test_node_that_prunes_for_space_restarts_after_a_full_disk`.
