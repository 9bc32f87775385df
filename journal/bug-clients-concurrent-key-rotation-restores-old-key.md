# Two key rotations both succeeded, and restored a replaced key

Found on real processes by an independent, model-run test of the clients.

**Symptom.** With the policy "1 of A and B", two overlapping `key rotate` runs exited with 0, and the policy was {A, B2}.

**Cause.** Each run built a whole policy from the one that it had read, and signed it in a random lane.

**Fix.** A policy change takes the next sequence number of lane 65535 in the state that it has read, so its slot is a
compare-and-swap. `key rotate` reads again after a conflict.

**Tried.** On paper: lane 0 for every change is exact, but rejects payments, and starves on a busy account. Lane 65535 at any
price lets a third party block the rotation of a poor account. A guard cannot accompany a policy. An exact fix needs the
expected policy in the operation, which is a new transaction version. A rule of the mempool fails too: a change in lane 65535 has the
same bytes whether it was prepared before or after one in a reused lane. A no-op that first consumes the reused lane's slot needs a second
round of signatures, and can reject a payment.

**Test.** `concurrent_rotations_replace_both_keys`, `test_one_of_two_policy_changes_from_one_state_settles`.

**Cost.** Policy drafts no longer settle in any order.

**Remains.** An account that cannot afford lane 65535 in a crowded ledger uses its highest lane. Two changes that disagree on
that both settle: `policy_changes_conflict_even_if_only_one_reuses_a_lane` is expected to fail. So do a change by an earlier
release and one by this.
