# Reads passed over a slow halted node

**Found by** an independent, model-run test of the fixes for invoices.

**Symptom.** With a slow halted first node, `balance`, `statement` and `find --reference` exited with 0. With a halted second node, `transfer` did.

**Cause.** Reads of accounts and histories did not await [the first probe](../current-answers.md#halts). A second node is never asked while the first answers.

**Fix.** Those reads await it. While a client is in use, it also probes each other node once a second. An outcome awaits a probe only if that node has no answer from the last 5 s, and its previous probe has not failed.

**Cost.** One status request per second and further node. A new or idle client waits up to 2 s, once, for a silent node. A new payment hides that wait.

**Test.** `halt_of_a_slow_node_withholds_outcomes_until_that_node_has_recovered`, `halt_of_a_later_node_withholds_every_kind_of_outcome`, `test_halt_of_a_later_node_withholds_outcomes`.
