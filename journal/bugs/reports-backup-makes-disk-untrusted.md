# A backup made the original untrusted

Found by an independent, model-run test of the backups.

**Symptom.** After `tar --atime-preserve` the network stayed `syncing`.

**Cause.** The check compared ctimes.

**Fix.** The marker beside the key needs none. Only the migration of an older directory still compares them.

**Test.** `crates/nilvara-storage/tests/disk_identity.rs`.

**Cost.** `key_state_directory` must be writable and persistent.
