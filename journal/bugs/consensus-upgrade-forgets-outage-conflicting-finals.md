# Nodes that were upgraded during an outage finalized conflicting blocks

Found by an independent, model-run test of the fix for lost work.

**Symptom.** A 25% attacker got two conflicting final blocks at a `signer_risk` of 7.9e-31.

**Cause.** An upgraded node took the fallen median as its reference rate, and so saw no lost work.

**Fix.** It starts from the genesis rate and the [rates in its epoch proofs](consensus-snapshot-hides-long-outage.md), which replaced the window's upper quartile. `history-k14-attacker-gains-third-double-spend.md` has the design and its cost.

**Test.** `a_node_that_is_upgraded_during_an_outage_counts_the_lost_work`.
