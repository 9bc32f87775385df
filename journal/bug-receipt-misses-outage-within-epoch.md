# Epoch proofs hide an outage that ends before each boundary

Found by an independent, model-run test of the receipts' risk figure.

**Symptom.** Miners with 45% of the hash rate were paused except for the last 50 heights of each epoch. A 25% party reached 40% of the weight. A running node withheld a block with 68.5%,
whose receipt verified at 7.9e-31.

**Cause.** `ProofHistory` takes the boundary's `vote_work` for the whole epoch, although rule C6 derives it from the last 20 heights.
[Joining nodes](bug-consensus-joiner-needs-departed-signer.md) had begun to judge skipped boundaries with it too.

**Fix, for nodes.** They count all work of those epochs as lost, so that only the moved weight limits `f`.

**Test.** `the_vote_work_of_a_boundary_does_not_exclude_a_rival`.

**Cost.** Far below the reference rate, a joiner more often needs `consensus.reference_hash_rate`.

## What remains

Receipts still miss such outages: `epoch_proofs_show_an_outage_that_ends_before_each_boundary` is expected to fail. Their proofs equal those of a network whose miners have changed their shares.
The nodes' rule would return 1 for that network too, permanently.

A fix needs the included work in the receipt, and was not tried. The chain state has it, but only snapshot heights commit to that state, which on `fast` is every eighth boundary.
So it takes a new block version, or a new receipt format with retained states.
