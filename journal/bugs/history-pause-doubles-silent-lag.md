# A pause doubled the time without a `withheld_reason`

- **Found by** an independent, model-run test of clients' histories. A cut-off node served a balance of 11.3 s before without one.
- **Cause.** The engine's timeout and that of the published status added up.
- **Fix.** The status states when its null reason ends, and which reason follows. Readers compare the clock with that. `syncing` would have refused reads for a moment at the start of every stall.
- **Cost.** None.
- **Test.** `a_pause_does_not_postpone_the_withheld_reason` and `a_status_without_a_reason_states_when_it_gets_one`.
