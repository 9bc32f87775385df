# `/v1/consensus` showed a `signer_risk` of 0 after a restart

Found by an independent, model-run test of restarts.

**Causes.** A node without an engine published the default status, whose numbers were all 0. An engine that replayed its blocks published the figure of each old table, which is 0 for the founders'.

**Fix.** The figure is 1 until the node has first resumed under rule R2. `nilvara_signer_risk` has the same source.

**Test.** `signer_risk_is_1_until_a_started_node_knows_the_current_table`.

**Cost.** An operator's own alert on that metric must tolerate a restart.
