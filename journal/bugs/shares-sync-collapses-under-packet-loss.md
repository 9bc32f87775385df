# With packet loss, the windows of sync shrank to their minimum

- **Found by** an independent, model-run test of [the downloader's new rule](../sync-rate.md), before any release.
- **Symptom.** At 5% loss and a delay of 100 ms, a returning node needed 32 to 74 s instead of 15 s. At 10% loss it did not catch up under load.
- **Cause.** The windows took a response's delay for a queue. Responses share one ordered stream, so at such loss nearly all of them wait for a retransmission.
- **Fix.** The queueing delay follows the transport's round trip of packets. A response's own delay counts only beyond three round trips and 200 ms, which bounds the queue in the peer's transport.
- **Cost.** That round trip is smoothed, so it shows a new queue later.
- **Tests.** `retransmissions_do_not_slow_a_replay_below_the_rate_of_the_link`. At 5% loss, real nodes in simultaneous runs were ready after 15 s, against 49 s before the fix and 25 s with `1e56fed8`. At 10% it was 14 s. The load average was above 400.
