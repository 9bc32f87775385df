# An untouched old directory stayed trusted

Found by an independent, model-run test of the history.

**Symptom.** Three of four nodes went back to old directories, and finalized a double spend.

**Cause.** Trust rested on file metadata inside the directory.

**Fix.** The marker is beside the key, and gets a new token from the log before each signature. The rename is synced, so a power
loss leaves no window for a restore.

**Cost.** A second fsync per signature, storage format 3, and a writable `key_state_directory`.

**Remains.** [A move to another machine](operator-old-machine-after-move-double-spend.md), and a key inside the data directory.

**Test.** `crates/nilvara-storage/tests/disk_identity.rs`.
