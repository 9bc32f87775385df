# Reads passed over a slow halted node

**Found by** an independent, model-run test of the fixes for invoices.

**Symptom.** With a slow halted first node, `balance`, `statement` and `find --reference` exited with 0. With a halted second node, `transfer` did.

**Cause.** Reads of accounts and histories did not await [the first probe](../current-answers.md#halts). A second node is never asked while the first answers.

**Fix.** Those reads await it. The second case is unchanged: the rule covers the nodes that a client has asked, and the manual's new sentence had claimed all listed ones. Awaiting each would delay every command by 2 s while any listed node is silent.

**Test.** `halt_of_a_slow_node_withholds_outcomes_until_that_node_has_recovered`.

- **Cost.** Reads wait up to 2 s for a silent first node.
