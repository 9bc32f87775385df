# `cancel` in a shared lane had no result on pruned nodes (open)

Found by an independent, model-run test of the clients.

**Symptom.** The cancellation was final, but `cancel` exited with 3 if every node had pruned one of the 15 slots before the target.

**Cause.** `check_other_attempts` read those slots at any height, although the target's signer had usually accounted for all up to its guard's `read_height`.

**Tried.** The scan started above `read_height`, like the search for rows. That was [undone](clients-cancel-misses-pruned-attempt.md), because a signer
with `from_height` has not accounted for those slots, and its transaction does not show that.

**Test.** `repeated_cancellation_succeeds_on_a_pruned_node` is expected to fail.

**Limit.** A pruned slot can be another attempt. The result stays
unknown, as it does on an archive node with a keyed payment in those slots. The error says that the target never moves funds, and that history is missing.
