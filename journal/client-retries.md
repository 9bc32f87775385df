# Client retries, gaps and failover

A client cannot tell a lost request from a lost response. The SDK therefore never signs a payment twice: it resends the
same bytes until some node reports a permanent outcome.

## Failover livelock

The first settlement loop resent a transaction only if its last status was `unknown`, and changed node after a period
without outcomes. A test with five nodes (another network, dead, overloaded, isolated, healthy) and a failover timeout of
1 s did not finish in 120 s. The isolated node reported `pending`, so nothing was sent to the healthy one. The healthy
node's `unknown` arrived after the 2 s long poll, by which time it counted as stalled, and the resend went round to the
isolated node again.

After a change of node, the loop now first asks that node what it holds, without waiting. The unchanged test and the 14
beside it finish in 4 s. Resending everything would also work, but would upload a whole bulk payment at each overload
refusal.

The node of another network is in that test for a reason: an id does not contain the network, so that node reports
`conflict`, which tells the caller that signing again is safe. Each node must confirm the network id before its first use.

## Gaps after a crash

Suppose sequence number 6 is lost, and 7 to 9 are pending.

| Option | Problem |
|---|---|
| Continue at the lane's next final number | New payments compete with 7 to 9, and which ones settle is arbitrary |
| Move to a new lane | 7 to 9 have no outcome, yet can settle if 6 ever appears |
| Continue at 10, and fill 6 with a no-op (chosen) | Costs one fee. Every earlier transaction gets a permanent outcome |

The no-op has no expiry, so repeated attempts have one id and do not use up the mempool's few candidates per sequence number.

## Concurrent commands

Two `transfer` commands that start together read the same sequence number. If their arguments are equal, so are their ids,
and both report `final` for one payment. The command now locks the key file until a node has accepted the transaction.
Commands on different machines still need different lanes.

## Signing cost

`cargo run --release -p nilvara-http --example api_benchmark`, one core of a loaded AMD EPYC VM, 100,000 transfers: 35,000
to 54,000 per second with one signature each, and 2.5 to 2.9 million with 256 per transaction. Signing is not parallel,
because batching already removes it from the profile.
