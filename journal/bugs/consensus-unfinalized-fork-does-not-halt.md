# Nodes with conflicting boundaries that were not final did not halt

Found by [restoring a test's earlier workload](../changed-tests.md).

**Symptom.** An attacker with 38% of the weight and hash rate let two real nodes commit different blocks beyond a boundary. Neither had the votes to finalize them.
After the heal the test saw no halt within 300 s, in three of three runs. The node that was inspected had both peers, kept signing its branch, and reported `low_hash_rate`.

**Cause.** A node sent a new peer only its latest commit certificate, which a peer with another boundary cannot verify. Sync compares only stored blocks, and
a block that is not final is stored only 128 heights later. Until then, more votes could make both branches final at connected nodes (by reading).

**Fix.** The node also sends the highest commit certificate of each earlier epoch whose boundary it has not stored.

**Tests.** `conflicting_boundaries_that_are_not_final_halt_both_sides_at_the_heal`, and on real nodes `a_fork_with_38_percent_of_the_hash_rate_is_committed_and_halts_both_sides_at_the_heal`.
Both fail without the fix.

**Cost.** One certificate per connection for each boundary that is committed and not stored.
