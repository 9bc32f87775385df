# A pause of other signers started the payload limit

Found by an independent, model-run test of real nodes at 4,000 transfers/s. It was a regression of the
[limit for slow quorums](network-k37-slow-quorum-stalls.md). One of five signers had 4 Mbit/s, and others were paused.

**Cause.** The wait for a certificate included the pause, and was attributed to the lagging signer. The limit then grew by a tenth per height, which takes
7 minutes on `one-block`. The backlog filled each limited block, so the origins stayed throttled too.

**Fix.** The limit ends when a signer that did not lag returns from an absence, and cannot start for two heartbeat intervals. It grows by a tenth per second
of a longer block interval, up to fourfold per height.

| Case | Before | After |
|---|---|---|
| Real, `fast`, two nodes paused for 40 s: time until p99 is under 10 s | 55, 60 and 60 s | 5 s |
| Real, `one-block`, one node paused for 30 s: backlog about 110 s later | Over 400,000 | 115,000 |
| Simulated, 1,000/s and 1 Mbit/s, two nodes cut off for 40 s: final transfers 25 s later | 22,320 | 66,780 |

The real results after the fix are single runs of a build of opt-level 1 on a busy machine.

**Test.** `payload_limit_ends_when_prompt_signers_return` and `the_limit_grows_by_a_tenth_per_second_of_the_block_interval_and_at_most_fourfold`.

**Cost.** A signer that keeps leaving and returning can suppress the limit, so that a slow quorum stalls as it does without one. Not measured.

## Restarts and partitions

| Cause | Fix | Test |
|---|---|---|
| A restarted signer had seen no absence | A signer's first heartbeat counts as a return | `restarted_signers_do_not_limit_their_own_payloads_for_a_slow_node` |
| A signer that lagged while it caught up counted as slow for 20 s | Lag within `4Δ` of a return does not count | The same |
| A limit from the first seconds of a partition outlasted it if the other side had lagged, by 33 s in one of 20 simulated runs | The limit ends while no quorum is present | `a_partition_ends_the_payload_limit_although_only_lagging_signers_were_absent` |

In the worst of ten simulated restarts, 49,000 transfers were final before, 56,000 with the first fix and 64,000 with all, against 66,000 without any limit.
Twelve simulated runs with a slow quorum kept their stalls and throughput.

**Failed attempt.** Fourfold growth after a certificate without lagging signers gave 51,000, and lengthened six of those twelve stalls, one from 18 to 106 s.
