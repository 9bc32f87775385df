# A key that is recreated at boot made every reboot a disk loss

Found by an independent, model-run test of the operator's tools. A regression from moving the marker beside the key.

**Symptom.** Two of four nodes rebooted with their keys on tmpfs. Both were untrusted, and finality never resumed.

**Cause.** The default `key-state` lay beside the key, and vanished with it.

**Fix.** Before any write, a start refuses the default if it is on tmpfs, ramfs or overlayfs and the data directory is not. The error
names `key_state_directory`. Falling back to the data directory was rejected, because it would silently trust an older directory.

**Test.** `the_directory_is_persistent_and_adds_no_entry_to_the_data_directory`, with a stub for `statfs`.

**Cost.** Such a node needs one more setting to upgrade.

**Remains.** A script that empties the key's directory on a persistent file system cannot be foreseen, and makes the disk untrusted.
