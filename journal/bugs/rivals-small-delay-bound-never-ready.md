# With a delay bound of 100 ms, no node is ever ready

- **Found by** an independent, model-run test of the fixes of consensus.
- **Cause.** A gap of over the delay bound between two statuses counted as a pause, and statuses are 100 ms apart.
- **Fix.** A pause lasts at least two such intervals.
- **Test.** `the_interval_between_two_statuses_is_no_pause_at_a_shorter_delay_bound`.
