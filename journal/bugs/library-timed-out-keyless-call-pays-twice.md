# A keyless call that ended during its fsync left a file that a later retry paid

- **Found by** an independent, model-run test of the SDKs as libraries: 71 of 1,433 invoices were paid twice in a soak test with dropped futures.
- **Cause.** The blocking task that writes the file outlived the call. The file counted as a running call's, so `retry_transfer` found nothing and the program paid anew. It became abandoned afterwards.
- **Fix.** The task returns a guard that removes the file under its lock, unless the call has taken it. No cost.
- **Test.** `call_that_ends_while_its_file_is_written_leaves_nothing_to_retry`.
