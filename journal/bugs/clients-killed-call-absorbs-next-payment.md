# A call that was killed after its retry had reported absorbed the next payment

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Two obligations exited with 0, and one was paid.

**Cause.** A report removed only unlocked entries, so the locked original later looked abandoned.

**Fix.** A report adds the marker `CALL.reported` to a locked entry, which then counts only while its call runs.

**Test.** `call_that_ends_after_a_joined_retry_has_reported_leaves_no_entry`, in both SDKs.

**Cost.** Marker files in `payments-v1`. Earlier releases ignore them, and see an abandoned payment, which is safe.
