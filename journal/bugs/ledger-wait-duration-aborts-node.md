# One GET request aborted a node

- **Found by** an independent, model-run test of the ledger.
- **Symptom:** `?wait=18446744073709551615s1000000000ns` ended the process with `overflow in Duration::new`.
- **Cause:** humantime 2.4.0 panics on a sum of exactly 2^64 seconds, and the release profile aborts on a panic.
- **Fix:** `wait` has at most 64 bytes and 10 digits per integer, so no sum reaches that value. Durations in `node.toml` and
  on the command line use the same parser (`a_duration_that_overflows_is_an_error`).
- **Cost:** a `wait` of 10 s or more cannot be written in nanoseconds.
- **Test:** `a_wait_that_overflows_a_duration_is_refused`.
