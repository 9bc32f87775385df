# `cancel` in a shared lane had no result on pruned nodes

Found by an independent, model-run test of the clients.

**Symptom.** The cancellation was final, but `cancel` exited with 3 if every node had pruned one of the 15 slots before the target.

**Cause.** `check_other_attempts` read those slots at any height, although the target's signer had accounted for all up to its guard's `read_height`.

**Fix.** The scan starts above `read_height`, like the search for rows. That alone failed with real nodes: unlike Python, the Rust wallet wrote a
`read_height` of 0 for a keyed payment without a reference. It now writes the height that it has read. Such a transaction of an earlier client still needs the pruned slots.

**Tests.** `cancellation_needs_no_history_below_the_read_height_of_its_target` in both SDKs.

**Cost.** Its first form [missed an attempt below `read_height`](bug-clients-cancel-ignores-attempt-below-from-height.md).

**Limit.** Nodes discard a target that has lost its slot. A repeated `cancel` then lacks its `read_height`, and a pruned slot can be another attempt. The result stays
unknown, as it does on an archive node with a keyed payment in those slots. The error says that the target never moves funds, and that history is missing.
