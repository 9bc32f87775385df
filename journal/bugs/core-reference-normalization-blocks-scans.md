# The first job of a look-up by reference ran for 3.5 s

- **Found by** an independent, model-run test of the API's limits. 33,280 pending transfers had a reference that normalization expands, and other clients' history took 7 to 9 s.
- **Cause.** One job normalized all queries and pending transfers.
- **Fix.** That runs in steps of 20 ms, as does the verification of resent transactions, and [no client gets all threads](core-instruction-totals-starve-event-streams.md). In one run at a load average of over 100, the history took 0.04 s.
- **Test.** `the_long_jobs_of_one_client_leave_a_thread_to_others`.
