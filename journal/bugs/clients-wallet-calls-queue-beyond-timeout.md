# Calls on one wallet queued, and paid long after their timeout

Found on real processes by an independent, model-run test of the clients.

**Symptom.** With a paused node, calls with a timeout of 5 s ended 16 s apart, and most paid after 90 s.

**Cause.** Each fetched the expiry height under one lock, and no deadline covered signing.

**Fix.** The deadline covers everything before the signature. Python fetches outside the lock.

**Test.** `calls_that_wait_for_a_stalled_node_end_with_their_timeout`,
`test_calls_wait_together_and_sign_nothing_after_their_timeout`.

**Cost.** None.

**Remains.** The reads before a signature get at least 5 s. A Python call ends only after its running request, but sends
nothing then.
