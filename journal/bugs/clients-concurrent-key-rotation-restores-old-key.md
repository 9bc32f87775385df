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

## In a nearly full ledger

**Symptom.** An account for which lane 65535 was expensive used its highest lane. Two changes that disagreed on that both settled.

**Cause.** The choice depended on a price and a balance, so the lane that was not chosen stayed usable.

**Fix.** The node names the lane, as `policy_lane`. It is 65535 until the account can never open that lane, because the pool is full and
it has no prepaid cell. Its lanes in that pool are fixed from then on, and the highest that is not shared replaces 65535. No block rule changes.

**Tests.** `policy_changes_conflict_even_if_only_one_reuses_a_lane`, `policy_lane_changes_only_once_the_previous_one_cannot_be_opened`, and
`test_policy_changes_conflict_while_the_lanes_fill_up` on a real node.

**Cost.** In a nearly full pool, an account's first change locks the price of a lane, up to 32.768 NIL at the default fee (computed). The objection
above was too strong: with the same funds, a third party can raise the price of the new key's account to four times that.

**Limit.** A change by an earlier release takes a random lane, so it conflicts with no other.
