# A node that did not mine kept its highest reference rate (partly fixed)

Found by an independent, model-run test of the fixes of the vote bound.

**Symptom.** After a gradual fall to 31%, an observer that began to mine finalized nothing.

**Cause.** Only a block that met the vote bound lowered the rate, and an observer's never did.

**Fix.** Observers lower it as miners do. But every node lowers it by only 1/64 per window, so that fall needs `consensus.reference_hash_rate`. `engine-secret-history-lowers-reference-rate.md` has the design and its cost.

**Test.** The run that showed it still fails, for that reason. [A lasting fall](k43-lasting-fall-needs-operator.md) has the expected failures.
