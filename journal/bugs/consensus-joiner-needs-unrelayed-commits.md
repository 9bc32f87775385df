# A joining node needed more commits than its peers relayed

An independent, model-run test saw a joiner's reference rate 8 to 9% above that of the running nodes. The stall was then shown on simulated engines.

**Symptom.** The joiner stayed `syncing` in a healthy network whose weight had left the founders.

**Cause.** It knows earlier rates only within 10%, and must assume the higher one. Its `majority` rises by as much, but peers relayed only 2 points beyond their own.

**Fix.** Nodes relay up to the `majority` of a node whose included share is 21% lower.

**Test.** `running_nodes_relay_the_commits_that_a_joiner_with_a_higher_reference_rate_needs`.

**Cost.** Once the weight has moved, nodes relay and store commits of about 83% of the weight instead of 67% (computed). Peers that run `c5a38ba` do not.
