# A power loss soon after a restore blocked every start

Found by an independent, model-run test of disk faults.

**Symptom.** After a restore with `tar`, a start and a power loss, `format` was empty and the node refused to start.

**Cause.** `tar` does not sync, and start-up synced only directories and the log's tail.

**Fix.** Start-up syncs every file whose ctime is under an hour old. Syncing only untrusted directories would miss a backup that has
the last signature, and `syncfs` would wait for other programs' writes.

**Test.** `test_start_makes_a_restored_directory_durable` in `tests/test_mounts.py`, which needs root.

**Cost.** One `stat` per file at each start, and an fsync per recent file.

A power loss between the restore and the start leaves damaged files, which are [repaired from peers](leads2-state-fetch-needs-lost-epochs.md).
