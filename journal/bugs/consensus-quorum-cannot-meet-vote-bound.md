# With one of four nodes down, a signer finalized nothing

Found by an independent, model-run test of the [vote requirement](k75-large-and-small-signers-skip-vote-bound.md), which caused it.

**Symptom.** A: four equal founders on `fast` mine 36, 14, 14 and 36%, and the last stops. B: on `k51`, weights and hash rates are 33, 17, 17 and 33%, and the last is down.
In both the first node stayed at `low_hash_rate`, while the other two finalized.

**Cause.** B: the bound needs `(exp(θ) - 1)/θ · 1.1 · α` of the reference rate from others. With the `θ` of `k51` that is 35.7%, over a third. A: the others mine only 28%.

**Fix (B).** `IncludedAttackerBound` also evaluates `θ = 0.2`, which needs 30.4%. Each of the two values gets half of `risk_bound`, so their union keeps it. `fast` is unchanged.

**Test.** `the_smallest_quorum_meets_the_vote_requirement_with_the_vote_theta_of_k51`. On real `k51` nodes with 30, 20, 20 and 30%, the first one finalized within 300 s, and before the fix not in 360 s (one run each).

**Cost.** On the 15 s profiles such a signer needs 3% more votes of margin. On `k51` the smallest quorum takes about 17 minutes (both computed).

## Why no fix is possible

A stays open: `a_signer_finalizes_with_a_quorum_that_mines_less_than_its_weight` is expected to fail. Let the running peers mine 25% of the reference rate. The node then receives
the same votes and signatures as if it were cut off beside a 25% attacker with their keys. Between 25 and 30% only the headroom of 1.1 and the waiting time differ.
Neither exemption that was proposed separates the two. The node's own hash rate is the same in both, and its weight grows to a third on a secret history too.

The requirement stays, since without it that node reports a secret history final. `consensus.reference_hash_rate` ends the stall.
