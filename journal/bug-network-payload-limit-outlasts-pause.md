# A pause of other signers started the payload limit (fixed for pauses, reduced for restarts)

Found by an independent, model-run test of real nodes at 4,000 transfers/s. It was a regression of the
[limit for slow quorums](bug-network-k37-slow-quorum-stalls.md). One of five signers had 4 Mbit/s, and others were paused.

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

**Test.** `payload_limit_ends_when_prompt_signers_return`. The growth on longer block intervals has no test of its own.

**Cost.** A signer that keeps leaving and returning can suppress the limit, so that a slow quorum stalls as it does without one. Not measured.

## Still open

A restarted signer has seen no absence, so it can start a limit of its own while it catches up. Later slow heights renew that limit while any signer lags.
In four simulated runs of 105 s, 0, 0, 9 and 26% fewer transfers were final than without any limit. No fix was attempted, for lack of time.
`restarted_signers_do_not_limit_their_own_payloads_for_a_slow_node` is expected to fail.

With 25 Mbit/s on all links, a 25% `combined` attacker and a 40 s partition, p99 stayed under 10 s after 75, 10 and 40 s in three real runs. It took 20 to 70 s
before this fix, and 5 to 35 s before the limit existed. In the slowest run the backlog was normal after 40 s, and a later 5 s interval had no outcome.
Whether the limit contributes was not determined.
