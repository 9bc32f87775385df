# Large and small signers finalized without a vote bound

The project's own documents listed this as a limit.

**Symptom.** A cut-off node with over a tenth or under 1/2,000 of the weight reported a secret history of stolen keys final.

**Cause.** The bound needs 41% of the reference rate from other miners, which a large node lacks in outages that the signers tolerate. It was exempt instead.

**Fix.** Small signers wait for `vote_risk`, since their prepares are anchors. Signers up to a third wait for the bound against an attacker with `α` of the
reference rate, which is the documented assumption. That needs 30%, which the rest of a quorum has [if it mines its weight](consensus-quorum-cannot-meet-vote-bound.md). From a third on, no rival certificate exists without the node.

**Tests.** `a_node_with_over_a_tenth_of_the_weight_waits_for_more_votes_than_the_attacker_has`, `the_smallest_signer_waits_for_its_vote_risk`, and
`a_signer_with_under_a_third_of_the_weight_finalizes_with_the_smallest_quorum`. The simulator's `no-age-wait` also removes rule F3, which would hide the conflict that it must show.

On five real nodes, one with a fifth of the weight finalized 127 blocks of a secret history with 25% of the hash rate before the fix, and none after it (one run each).
An equivocating attacker with 38% of the weight and hash rate no longer got its fork final on real nodes, so that test's attacker has three times the hash rate.

**Cost.** Networks of four to nine equal nodes stop once the other miners have under 30% of the reference rate, and are slower near that. The signing state has format 4.

## What remains

A node without weight does not wait, and says so in `nilvara status` and `/v1/consensus`: `a_node_without_weight_states_that_it_waits_for_no_vote_bound`.

## Why no fix is possible

This holds only for a node that puts nothing into the chain. Let the attacker mine a secret history slowly, with future timestamps, and replay it at full speed.
If no block depends on a value of the node, it receives the same messages at the same times as if that history were public. Blocks carry only votes and signers' signatures, so the node
would have to mine. At one vote per 4 s it earns weight, and is a signer that waits. At a rate below the weight floor, its finality would advance only every 20 s (computed).

An independent, model-run review points out that this is a cost, not an impossibility. Both fixes that it proposed were tried.

## Failed attempts

A node outside the signer table waited for the weaker bound on every block, and mined one anchor per 2,000 votes. Each variant ran on four real founders and one observer
with `hash_rate = 0`, once per case, and was removed. On `fast`, transfers through the observer took 2.1 to 2.7 s, about as before.

| Anchor's key | Result |
|---|---|
| The node's | With a window of 120 heights, the observer became a signer, left the table and entered it again within 80 s. As a signer it needs 41% of the reference rate, and its key falls under the rules for copies and restores |
| A fresh one | The observer earned no weight. But a vote's reward creates an account, so one observer on `fast` would add up to 22,000 accounts a day, and fill three quarters of the capacity in 51 days (computed) |
| Either, on `k51` | Anchors are 10 minutes apart, and the wait grows with their age. After four minutes the observer was 5 or 6 blocks behind its tip, instead of 1 |

Those costs fall on every default observer, so only [a node's first final block](k60-joiner-finalizes-forged-history.md) waits.
An operator who accepts the weight gets the bound on every block with a `hash_rate` that earns some.
