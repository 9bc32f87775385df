# One failed read at a start left a sole signer syncing

Found by an independent, model-run test of disk faults.

**Symptom.** A single EIO rolled an intact log back, which made the disk untrusted.

**Cause.** EIO counted as damage at once.

**Fix.** Each such read of the store is tried three times, and opening the log four times within 5 s. Reads of the state, whose failure ends the process, are repeated for 1 s after any error, EMFILE too.

**Cost.** A start with an unreadable sector takes 5 s longer. A disk that fails for longer than that is still rolled back.

**Test.** `test_sole_signer_resumes_after_failed_reads_of_its_last_segment`. Only `random-storage` reaches the state's retries.
