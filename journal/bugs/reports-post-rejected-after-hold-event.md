# A post that followed the hold's event was rejected for good

**Found by** an independent, model-run test of reports and the gateway.

**Symptom.** With two gateways on a healthy network, 12 to 31 of 100 posts got `instruction_unavailable`.

**Cause.** The decision was signed at the height of whichever node answered, which could be below the hold's.

**Fix.** All clients read the instruction first, and sign at that height. They conclude that it is absent only from a final block above the nodes' tips. Cost: a decision for an absent instruction takes one more round of finality.

**Test.** `a_decision_waits_for_a_hold_that_its_node_has_not_finalized`, `a_post_waits_for_a_hold_that_its_node_has_not_finalized`.
