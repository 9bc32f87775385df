# Polling a large queue of instructions made every event stream fall behind

- **Found by** an independent, model-run test of the API's limits. Four connections polled an account with 256,000 instructions, and another client's stream was 127 heights behind after 60 s.
- **Cause.** Jobs of 0.2 s held both threads of the pool, and a page queued again for every block.
- **Fix.** Each pool has one more thread, and no client gets all of them. A page's job continues through blocks for 20 ms. In one run at a load average of over 100, the stream did not lag.
- **Limit.** Two addresses together can still hold every thread, and another job then waits for one of theirs.
- **Test.** `the_long_jobs_of_one_client_leave_a_thread_to_others`.
