# A signer that returned after a window stayed `syncing` (partly fixed)

Found by an independent, model-run test of the fixes of the vote bound.

**Symptom.** A signer stayed `syncing` if it returned with `hash_rate = 0`, or after the network's rate had fallen to 31%.

**Cause.** Its inputs to the vote bound changed only with a final block, and the old ones let no block become final.

**Fix.** The first case is fixed. The second needs `consensus.reference_hash_rate`, like every lasting fall of the hash rate. `engine-secret-history-lowers-reference-rate.md` has the design and its cost.

**Test.** The run that showed it passes in the first case, and fails in the second. [A lasting fall](k43-lasting-fall-needs-operator.md) has the expected failures.
