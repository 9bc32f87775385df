# A key inside the data directory made the upgrade distrust an original

Found by an independent, model-run test of the operator's tools. A regression from moving the marker beside the key.

**Symptom.** With `key_file` or `key_state_directory` inside `data_directory`, all originals of `c5a38ba` were untrusted after the upgrade,
and stayed `syncing`.

**Cause.** Creating `key-state` changed the directory's ctime, which proves an original of format 2.

**Fix.** A path inside the data directory stands for its existing `identity/`. Reading the ctime first was rejected, because a kill between
the two steps would lose it.

Its reproduction then showed the same mistake for *every* node: the new directory of pruned headers was at the top level. It is below
`epochs/`, and the tests of `first_start.rs` check the list of top-level entries.

**Test.** `the_directory_is_persistent_and_adds_no_entry_to_the_data_directory`.

**Cost.** Such a path detects fewer restores.

**Remains.** Such a node cannot detect a return to an untouched older directory, since nothing is outside it.
