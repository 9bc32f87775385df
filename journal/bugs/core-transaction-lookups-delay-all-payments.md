# One client's large look-ups delayed all others by seconds

- **Found by** the test of [every route's costliest request](../api-limits.md#the-costliest-request-of-each-route), in one process. Beside 96 look-ups of 262,144 payments each, another client's look-up took up to 6 s. An independent, model-run test measured 13 s on a real node, and its script now measures 0.05 s.
- **Cause.** Each was one job of about 50 ms in a first-in, first-out pool, and its response of 30 MB was encoded on a server thread before it was charged, and often refused afterwards.
- **Fix.** The pools serve clients in rotation. A look-up reads 8,192 payments or 20 ms per job, and a larger response is charged first and encoded in a pool. The other look-up then took up to 24 ms (one run each, load average about 100).
- **Cost.** One more lock per job.
- **Test.** `a_job_waits_for_one_job_of_each_other_client`, `every_route_takes_bounded_memory_and_leaves_other_clients_served`. Neither asserts a duration.
