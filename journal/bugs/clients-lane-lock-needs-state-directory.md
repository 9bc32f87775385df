# `--transaction-file` with `--lane` needed a writable state directory

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The repetition of a final payment exited with 3 every time.

**Cause.** A regression of the lock per lane, whose file is in the state directory.

**Fix.** Each lane has two candidates, the key file and the lane's file, and falls back to the other. That also covers NFS,
which refuses an exclusive lock on a read-only descriptor (from `flock(2)`; not run on NFS).

**Test.** `transaction_file_needs_no_state_directory_in_any_lane`,
`key_file_that_cannot_be_locked_is_replaced_with_the_fallback`.

**Cost.** None.
