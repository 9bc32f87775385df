# A refused start with a marked key turned an original of `9b2e6f3` into a copy

Found by an independent, model-run test of the storage's fixes.

**Symptom.** After `key generate --data-directory` on an old directory and one refused start, the upgrade waits for every signer.

**Cause.** The mark makes the key trusted, so `Store::register_keys` commits, which converts the format, before the upgrade's check refuses the key.

**Fix.** The store itself refuses the key, where it checks the other key settings, before it changes the log or a marker.

**Test.** `only_a_directory_that_is_older_than_its_last_block_is_an_original` starts with an unmarked and a marked wrong key first.

**Cost.** None.
