# A funded transfer with a short window expired

- **Found by** an independent, model-run test of the connectors, on real nodes. All 30 transfers with a future start and a window of 1 s expired.
- **Cause.** Only the solver found them due, and it sees the final state, about 2 s behind.
- **Fix.** The solver lists the windows that have not started, and each block those that it has queued. A leader examines the open ones that close within three times the solver's lag. All 30 then settled.
- **Cost.** A leader reads up to 8,192 more instructions. One that is due but unfunded in the final state still needs its funds a round of finality before its deadline.
- **Test.** `a_funded_transfer_settles_in_a_window_that_is_shorter_than_the_finality_latency`.
