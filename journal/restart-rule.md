# When a restarted signer may sign

## Problem

A signer that has lost part of its state can sign twice at one height, and with a 25% attacker only 8.4% more weight
is needed for a conflict. A node cannot know that its disk is old. Waiting for a final block that includes a new own
vote, the anchor, is safe with any disk, but it deadlocks when a third of the weight restarts at once and when a network
is founded.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| A key whose state has never signed | Sign at once: a backup taken just after key generation looks the same, and is a likely backup | Sign without the timeout only while a timely quorum reports genesis as final |
| When the timeout counts | On a timer alone: an isolated node with an old disk would always resume | Only while a timely quorum reports no higher final block |
| When it takes effect | At expiry | With the first signature, so that a node which catches up first still waits for its anchor |
| Peers return a signature that the state lacks | Treat the disk as empty: an attacker that controls the network hides the signature anyway, and a third of such disks would halt finality for good | Raise the state |
| Where the anchor is kept | In memory only: a second restart that loses blocks would resume below it | In the signing state; without it the model checker finds a conflict in 16 steps |

The heartbeat conditions protect against accidents. They do not make an old disk safe against an attacker that controls
delays: `timeout-on-old-disk` still yields a conflict, and the docs count that weight as faulty.

The default timeout is `T + 2·(stall_timeout + Δ)`: 25 s on `fast` and 39 s on the 15 s profiles. It is longer than
one tie-break round on `fast`, so an ordinary stall does not trigger it.

## Measurements

Simulated: 8 full engines in a full mesh, 100 to 600 ms of delay, no attacker, 20 seeds, with a throwaway driver. The
time is from restarting every node to a new final block on every node.

| Profile | Median | Worst |
|---|---|---|
| `fast` | 32.5 s | 34.5 s |
| `one-block` | 45.5 s | 45.5 s |
| `k51` | 65.5 s | 71.5 s |

`k51` misses the target of 60 s. By calculation a shorter timeout would not help: the margin rule needs a block with a new
own vote, then its child, then about 33 s of votes.

## A failure

Random partitions, delays and restarts (4 nodes, epochs of 10 heights, one node cut off for good in half of the runs)
deadlocked in 13 of 300 runs on `fast` and 4 of 300 on `k51`. In each, a signer was a few final blocks behind, and that
driver synced only at a lag of 12 blocks and only when a block became final. With sync at any lag, as the node does it,
all 600 runs recovered: on `fast` within 43 s, on `k51` within 131 s. So the timeout depends on sync working during a stall.

## A shorter timeout when a quorum restarts

The timeout gives an anchor the time to become final. If over two thirds report the same final block and do not sign, over a third is honest
and waiting too, so no anchor can. The default is then one stall timeout, before which no tie-break starts anyway. The condition is kept until
finality advances, because the first nodes to resume would otherwise cancel it for the others.

An old disk resumes in the same situations as before, but peers have 12 s instead of 25 s to return its signatures. They send them on
connection. A configured `restart_timeout` applies unchanged. Simulated, the longest of ten restarts of 16 nodes fell from 29.5 s to 16.5 s.
On eight real processes (`kill-all`, three alternating runs each), recovery fell from 29.3 s to 16.2-16.7 s.

## Block version 3: the wait for the reduced quorum

Rule R2 replaced the timeouts above. With a third of the disks empty, the trusted weight is not over two thirds, so every node waited `5Δ` from its start.
Finality on 32 real nodes then resumed after 15.3 s, against a limit of 15 s. The other 5.3 s are those of any restart of all nodes: the start, four
heights until the first commit, and that block's age.

The argument of section R uses no time: an attacker that controls delays gets the 60% quorum after any wait. The wait only has to outlast timely
reports, which take a round trip and one heartbeat spacing. It is now `2.5Δ` from the first request. Counting from the start gave no wait at all to a
node that found its peers late. No wait would have lowered the margin from a third to 26.6% in every restart.

| `empty-disks-third`, recovery in seconds | Before | After |
|---|---|---|
| 32 real nodes at 4,000/s, on a busy machine | 15.3 | 10.3; with later changes to the engine, 11.4 and 9.5 |
| 8 real nodes, with those changes | 13.5 | 8.3 |

The runs were not alternated.

## Rule R1 with its rate limits

1. After every start, a node signs nothing, answers `syncing`, and gossips a fresh nonce. Each signer's next heartbeat repeats it, and *reports* its epoch, its
   highest prepared height, and whether its disk is trusted. Requests have a rate limit per signer, and otherwise per link. A key below 1/1,000 of the weight
   pays for a further one with one of the rarest votes, about 16 per second in all, which it mines after three unanswered requests even with `hash_rate = 0`.

## The reports that a restored node needs

| Running weight with trusted disks | Untrusted nodes |
|---|---|
| At least 60%, and over `1/3 + f` | Catch up, sign again, and are trusted a few blocks later (`nilvara_disk_trusted`) |
| At least 60%, up to `1/3 + f` | Stay `syncing`, and log `required_share`. Start the missing trusted nodes. While blocks are still committed, a [lower reference rate](../docs/operations.md#changing-parameters) also lowers `f` |
| Less | Stay `syncing`, like every restarted node. No timeout ends this. Start the missing trusted nodes, or [recover](../docs/operations.md#recovering-from-lost-signers) |

[`f`](../docs/protocol.md#lost-work) is the weight that the attacker may hold. `1/3 + f` exceeds 60% once the signer window lacks about 5% of the reference hash rate, and is 67% if it lacks a quarter (computed).
With a much shorter signer window it can exceed 60% at any setting, once a reporter has gained weight or replaced its key: 61.5% with two epochs of 128 blocks (measured).
`f` is also at least the share of the largest reporting key, whatever the setting. So the other trusted disks need over a third of the weight, or it takes a recovery.
The protocol has exceptions for a founder or a restored node with a third.
