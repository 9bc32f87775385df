# A refused start with a marked key turns an original of `9b2e6f3` into a copy (open)

Found by an independent, model-run test of the storage's fixes.

**Symptom.** After `key generate --data-directory` on an old directory and one refused start, the upgrade waits for every signer.

**Cause.** The mark makes the key trusted, so `Store::register_keys` commits, which converts the format, before the upgrade's check refuses the key.

**Fix.** Not attempted. `register_keys` should not commit in a directory of format 1. It has no test.
