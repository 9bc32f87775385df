# `--abandon-successor` wrote the abandoned network again

Found by an independent, model-run test of real nodes.

**Symptom.** With the same reports, `create` printed the same network id. Every new directory was untrusted, so all nodes stayed `syncing`.

**Cause.** The genesis is a function of the reports, and `create` did not compare its id with those on which the key had run.

**Fix.** It refuses such an id, and writes nothing.

**Test.** `test_repeated_create_needs_the_existing_genesis_and_the_same_reports`.

**Cost.** None: that network could not start.
