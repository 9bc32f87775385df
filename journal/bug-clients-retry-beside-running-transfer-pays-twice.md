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
`retry_recognizes_a_process_that_is_still_opening_its_wallet` is expected to fail. Before that call the SDK does not know the
payment, and the journal sees exactly what two intended payments look like, so only an idempotency key can help.
