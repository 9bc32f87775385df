# A raised reference hash rate stopped finality

- **Found by** an independent, model-run test of the operator's tools. Ten signers approved 2.3 times their rate, and none finalized for 60 s.
- **Cause.** The limit counted all votes, but a node's bound ignores its own.
- **Fix.** An increase must leave the largest signer of each bound enough votes beside a silent attacker, as a new genesis must. A decrease keeps the old limit, since it stops no node.
- **Cost.** By formula, an increase ends at 1.37 times the measured rate instead of 2.4.
- **Test.** `a_raised_reference_hash_rate_leaves_every_waiting_node_enough_votes`.
