# After a transient miner, a new or upgraded node finalized nothing

Found on real nodes by an independent, model-run test of earlier fixes.

**Symptom.** A miner tripled the hash rate for 5 of 12 epochs. A node that then started with an empty disk had a reference of 1,431 votes/s, against 499 at running nodes, and stayed `syncing`.

**Cause.** It took the upper quartile of the window, to see an outage before an upgrade. Running nodes take the median.

**Fix.** It takes the median too. The [epoch proofs](consensus-snapshot-hides-long-outage.md) show the outage. The reproduction passes (one run).

**Test.** `a_miner_that_stayed_for_under_half_a_window_does_not_raise_the_reference_rate_of_an_upgraded_node`.

**Cost.** The rate before an outage of half to three quarters of a window is known only within 10%.
