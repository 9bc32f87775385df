# `cancel --timeout 8s` took 17 s beside a silent node (partly open)

Found on real processes by an independent, model-run test of the clients.

**Cause.** Only the waits and the searches had a deadline.

**Fix.** One deadline, of at least 5 s, covers the call. Rust abandons a request 1.5 s after it. Python ends its retries there. The command's first connection counts toward the timeout.

**Tests.** `cancellation_ends_at_the_timeout_if_its_only_node_is_silent`, `cancel_ends_at_the_timeout_if_no_node_responds_to_its_first_request` and `test_cancellation_retries_no_request_before_its_waits_after_the_timeout`.
Without the fixes, both Rust tests end with the transport error of a full request timeout.

**Cost.** The searches get no extra time after a long wait, so more calls with a short timeout must be repeated.

**Remains.** In Python, a last request to each silent node gets 5 s. Keyed transfers share that minimum, which lets a slow node answer.
`test_cancellation_ends_at_the_timeout_beside_silent_nodes` is expected to fail.
