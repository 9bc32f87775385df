# A restore undid a retirement

Found by an independent, model-run test of the successor procedure.

**Symptom.** Both networks finalized spends of the same funds.

**Cause.** Only the log recorded the retirement.

**Fix.** A file beside the key's marker records it. An older retirement is copied there at the next start.

**Test.** `crates/nilvara-storage/tests/disk_identity.rs`.

**Cost.** Not measured.
