# A second new key retired the node

Found by an independent, model-run test of the engine.

**Symptom.** The node neither signed nor mined.

**Cause.** A replaced key was stored as retired, and that record was copied to the second new key.

**Fix.** Records are no longer copied, and replacement has its own flag.

**Test.** `replacements_keep_the_signing_state_and_contradictory_keys_are_refused`.

**Cost.** Part of storage format 3, which `c5a38ba` cannot open.
