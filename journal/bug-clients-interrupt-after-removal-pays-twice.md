# An interruption at the end of `send_transfer` made its retry pay again (partly open)

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Beside a busy Python thread, Ctrl-C just after finality doubled 11 of 90 payments. With 100 threads, 100 kills doubled three.

**Cause.** The call removes its entry, and then still runs until it returns.

**Fix.** Python restores the entry after any exception up to the return. Rust has no cancellation point there.

**Test.** `test_call_that_ends_after_removing_its_entry_pays_once`. Its case with a killed process is expected to fail.

**Cost.** None.

## Why no fix is possible

A process that is killed just before the return leaves the same files as one that is killed just after it, as it begins a second identical payment.
A retry must pay nothing in the first case, and pay in the second. Only the caller can tell them apart, with an idempotency key.
