# Replacing key A by B, C and A again retired the signer

Found by an independent, model-run test of the operator's tools.

**Symptom.** After the third replacement the node neither signed nor mined.

**Cause.** A replaced key was stored as retired, with its replacement in place of its signing state. The return to A recognized only a
record that named C, took A's for a real retirement, and passed it on.

**Fix.** Replacement has its own flag, and the keys share one signing state.

**Test.** `replacements_keep_the_signing_state_and_contradictory_keys_are_refused`.

**Cost.** Part of storage format 3, which `c5a38ba` cannot open.

**Remains.** A directory in which `c5a38ba` has already done this looks exactly like a retired one, and stays retired. Start that key with
an empty data directory before the first start of this release.
