# A node kept signing the clock of its start, so brief clock errors added up

- **Found by** an independent, model-run test of consensus, on real nodes. Three of five signers started, one after another, with a clock that was two hours ahead for 2 s. The ledger time jumped by 7,193 s, and a scheduled payment settled.
- **Cause.** The engine added monotonic time to the wall clock of its start, so that a step would not look like a delay. Its heartbeats are the readings of clock proofs.
- **Fix.** The engine uses the current clock. At a step it shifts its own offsets, and adds the step to the `instance` of its heartbeats, so that [peers shift theirs](../delay-monitor.md#the-fastest-heartbeat-limits-the-offset).
- **Cost.** A peer of `1e56fed8` takes a step for a restart: beside two of them, a backward step paused finality for up to 16 s. A wrong step now counts at once, as the assumption Clock says.
- **Tests.** `clocks_that_are_corrected_after_each_start_do_not_move_the_time` fails without the fix. `the_clock_of_a_needed_signer_steps_without_a_suspension` keeps what the old rule gave.
- **Changed tests.** `votes_with_false_timestamps_in_every_block_…` relied on the old clock to falsify only the votes, and now offsets the votes themselves.
  The expected failure `restored_nodes_recover_within_15_seconds_of_an_excess_delay_…` now passes, with 13.8 to 14.2 s in six seeds instead of 23 s (simulated). Schedule 730,029 still fails, and is the new expected failure. An independent check by reading found both at least as strict.
