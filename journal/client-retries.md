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

The lock was not enough. It helps only if the second command reaches a node that holds the first, and SDK wallets have no
lock. With two nodes that do not gossip, both callers still got `final` for one payment. The cause is that two payments
had one id, so the id had to change.

| Option | Result |
|---|---|
| A random lane per command | Collides once in 31,744, and adds a state row per payment |
| Random low bits in the fee or the expiry | A few bits only, and changes what the user asked for |
| A suffix on the reference | Alters the user's text, and `pay` would not recognize the row |
| A nonce operation | Costs a fee, and one of the 256 operations |
| **A 64-bit nonce in transaction version 2** | Chosen: 8 bytes on 174. The loser reads as `conflict` on any node |

Version 1 keeps its bytes and ids, and remains the format wherever signing again must give the same id: gap fillers,
`pay` and exchanges. An exchange with a nonce is invalid. Otherwise the taker could settle under another id, while the
maker reads `conflict`. The wallet does not sign again after a conflict, because a conflict is also how a user cancels.

Two runs with one `--transaction-file` had another false answer. The second looked for the file at start-up, waited for
the lock, and then exited with 1, "not paid", if its node had failed meanwhile. It now looks after the failure.

## Repeated acceptances

`exchange accept` keeps no state, so it cannot tell a first run from a repetition. It exited with 1, "not settled", when
no node answered. Now only proof gives that code: a rejection, an invalid offer, or an expiry height that is final. The
same reading found two more false answers: the expiry was compared with the tip, which can be replaced, and a lagging node
made a settled offer's sequence number look invalid.

## Signing cost

`cargo run --release -p nilvara-http --example api_benchmark`, one core of a loaded AMD EPYC VM, 100,000 transfers: 35,000
to 54,000 per second with one signature each, and 2.5 to 2.9 million with 256 per transaction. Signing is not parallel,
because batching already removes it from the profile.

## Leaving a paused node

A killed node refuses connections, but a paused one costs a timeout: 4 s for a status request, and 15 s for a submission.
Each request now waits 0.75 s for an outcome, and times out 1 s later. The timeout grows with the batch, and doubles only
once every node has failed. Sending every transaction to two nodes would need no timeout, but doubles the upload, and was
not tried.

Real processes: seven nodes on loopback, release builds, both versions running at once at a load average of 32. Node 0
was partitioned, accepted a transfer, and got SIGSTOP 0.15 s later. Three runs each.

| From the pause until node 1 has the transaction | First release | Now |
|---|---|---|
| `transfer`, and so the Rust SDK | 3.90, 3.92, 3.90 s | 1.65, 1.65, 1.66 s |
| Python | 8.18, 8.17, 8.18 s | 1.66, 1.66, 1.65 s |

Python had two further waits: a gap check that included the paused node, and a long poll on the next node before it resent.
The outcome now arrives 3.8 to 4.2 s after the pause.

## Expiry

Clients divided the validity by `block_interval_ms`. That is only the time for a block's votes: on that devnet it was 250 ms,
and a height took 401 ms, so a 10-minute offer would have lasted 16. Nodes now report the median time per height over nine
recent spans. A mean would include a stall, and make transactions expire early after one.
