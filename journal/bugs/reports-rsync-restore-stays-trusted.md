# An rsync restore stayed trusted

Found by an independent, model-run test of the backups.

**Symptom.** Restored nodes finalized a second history.

**Cause.** Without birth times, a reused inode number passed the check.

**Fix.** The marker is beside the key, and the inode generation replaces a missing birth time.

**Cost.** A file system with neither is refused.

**Test.** `crates/nilvara-storage/tests/disk_identity.rs`. It does not cover the generation.
