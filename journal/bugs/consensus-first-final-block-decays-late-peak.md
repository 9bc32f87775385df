# The first final block after an absence lowered a recent peak rate by the whole absence

**Found by** an independent, model-run test of the reference hash rate, which also proposed the fix. On real nodes, the rate of a returning node fell from about 7,000
to 4,150 votes/s in four of four runs. After a further fall of the hash rate, that node reported a transfer final with a `vote_risk` of 1e-30, while online nodes said pending.
No fork was shown. A joiner that replayed the history did the same.

**Cause.** A higher chain rate raised the stored rate, but left `decay_height` at the node's last final block. The next final block applied the decay of all heights since then.

**Fix.** `record_hash_rate` also advances `decay_height`, so that the stored rate decays no lower than each later rate of the chain does.

**Test.** `a_returning_node_lowers_a_recent_peak_rate_only_by_the_epochs_since_that_peak`, simulated: 660 against 665 on an online node, and 601 without the fix.

**Cost.** After a fall of the hash rate, such a node waits like those that stayed online.
