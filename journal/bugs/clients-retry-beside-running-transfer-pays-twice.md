# `--retry` beside a running `transfer` paid twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** With a paused node or lost responses, both commands paid and exited with 0.

**Cause.** A run entered the journal only after its requests and its wait for the lock.

**Fix.** A run registers before its first request. A retry keeps the entries of that moment open, and marks the running
calls, which then leave their entries for it.

**Test.** `retry_finds_a_transfer_that_has_not_signed_yet_even_after_its_end`,
`test_retry_finds_a_call_that_had_not_signed_even_after_its_end`.

**Cost.** `.call` and marker files in `payments-v1`, which earlier releases ignore.

**Remains.** An SDK program is invisible until it calls `send_transfer`:
`retry_recognizes_a_process_that_is_still_opening_its_wallet` is expected to fail.

## Why no fix is possible

In one execution, a process is slow, a retry pays for it, and the process then calls `send_transfer`. In the other, the process is killed before that call,
the retry pays, and a process that started at the same time makes a second, intended payment. The SDK receives the same calls at the same times, and must pay
once in the first and twice in the second. Only the caller can tell them apart, which is what an idempotency key does.

A second model has checked this argument. Refusing in both would refuse ordinary plain calls after a retry.
