# Hoarded votes that arrive during a restart do not expire

Found by the simulation test `votes_mined_during_a_stall_earn_weight_only_without_vote_expiry`, after other changes had altered its schedule. The earlier engine showed it in one of 24 seeds.

**Symptom.** After an outage of all nodes, a 25% attacker that led one of the next two heights included about 8,000 hoarded votes, and had 30% of the run's work.

**Cause.** A restarted node applied [rule C7](../vote-expiry.md) only from its resumption on, a second later. A block that arrived earlier was never checked, and votes that arrived earlier counted as seen in time.

**Fix.** A node that has not resumed checks each block as if it resumed on its parent. After a stall that preceded its start, the limit of `C/4` covers all of a block's expired votes.

**Cost.** None measured.

**Test.** `a_block_that_arrives_before_a_restarted_node_has_resumed_is_delayed_too`.
