# Nodes finalized during a one-way delay of 3 s, with a bound of 2 s

- **Found by** reading, and shown on real nodes by an independent, model-run test of the leads.
- **Cause.** The monitor took half of the round trip as the delay, and the rest as a new clock offset.
- **Fix.** The offset never exceeds the age of the signer's fastest heartbeat. [The design](../delay-monitor.md#the-fastest-heartbeat-limits-the-offset) has the options, and the case that no node can detect.
- **Cost.** On links of 0.9 s or more, a slewed clock can look like such a delay.
- **Tests.** `a_one_way_delay_above_the_bound_withholds_finality_…` and `a_clock_step_does_not_end_a_suspension` fail without the fix. `links_within_the_bound_suspend_no_node_whose_clock_offset_was_never_measured` covers honest slow links.
