# A client's wrong clock changed the duration of a hold

**Found by** an independent, model-run test of the connectors.

**Symptom.** With a clock one hour ahead, `--hold 10m` locked funds for 70 minutes.

**Cause.** Deadlines counted from the local clock.

**Fix.** A look-up states `age_seconds`, and so the node's clock. If that is close to an advancing ledger time and over 20 s from the local clock, both engines use it for durations and closes. The ledger time alone would not do, because it lags after an outage.

**Cost.** One more field. Nodes of earlier releases, and a first answer during a stall, give no correction.

**Test.** `a_hold_lasts_its_duration_although_the_local_clock_is_wrong`, `test_deadline_counts_from_the_time_of_the_node_if_the_local_clock_is_ahead`.
