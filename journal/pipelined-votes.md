# Votes in the grandchild

## Problem

A height took three message delays `d` in series, the block, its prepares and its votes, plus `T` of mining. A transfer waited for all of that once more before a leader could include it.

## Choice

Block `h + 2` carries the `k` votes on `h`, so they are collected while `h + 1` spreads. A height takes `max(2d, T + d)`. Miners still vote only on prepared blocks, each block is backed by `k` votes on
one parent, and a final block has `k` votes.

| Detail | Rule | Reason |
|---|---|---|
| Late votes | None on the parent's height | A leader could otherwise include them all, or fill that height's limit `C`, and the next block would have no quorum |
| Genesis and upgrade | The first two blocks of version 4 both have their quorum on the block before them | The chain already has the quorum on the first one's grandparent. Rule C7 accepts `2k` votes on that block, since an upgrade is always a stall |
| Boundaries and recovery bases | No special case | The abandoned blocks' votes are not in the state of the base |
| Snapshots | Unchanged | The chain state has the hash and the work of the parent, which is all that a miner needs. A first prototype planned to add the parent's header |
| Weight | A vote belongs to the epoch of the block with the quorum on its parent | Each epoch keeps `epoch_length · k` votes, so the signer bound is unchanged |
| Slow profiles | Votes stay on the parent if `2T > Δ` | A pipelined block waits `T` for its parent's votes before it gets any. That makes 3`T` from submission to `k` votes instead of 2`T`: 45 s instead of 30 s (computed) |

## Gain

Simulator, 17 nodes, 500 transfers/s, one seed, with echo anchors on both sides. Submit to final, p50 / p99 in seconds:

| Delays | Heights/s | `delay_bound` | `vote_bound` | `certificate` |
|---|---|---|---|---|
| Of 800 nodes, before | 0.91 | 3.60 / 4.28 | 3.03 / 3.70 | 3.03 / 3.70 |
| After | 1.56 | 3.38 / 3.85 | 2.48 / 3.05 | 2.35 / 2.83 |
| Of 17 nodes, before | 1.29 | 3.13 / 3.65 | 2.15 / 2.70 | 2.15 / 2.70 |
| After | 2.21 | 2.95 / 3.38 | 1.83 / 2.45 | 1.60 / 2.03 |
| All 2 s, before | 0.16 | 16.7 / 19.8 | 16.7 / 19.8 | 16.7 / 19.8 |
| After | 0.25 | 13.6 / 16.0 | 13.6 / 16.0 | 13.6 / 15.6 |

    nilvara simulate --nodes 17 --relays 783 --delays ordinary --duration 150s --blocks 100000 --seed 1 --rate 0 --fault '40s load 500' --finality-level vote_bound

## Costs

- Signatures, certificates and headers per second grow with the heights, by 70%.
- What is counted in heights gets shorter. Each block needs `k` new votes, so heights are never faster than `T` on average, which a local network already approached. At the rates above, the 256 heights of a payment
  attempt last 116 to 164 s and never under 64 s, the 32 heights of late votes 14 to 20 s, and the signer window 11 to 15 hours.
- The first build of a payload no longer overlaps the wait for votes. A leader therefore builds a large one on the candidate that it has just prepared.
- At half the hash rate, a block waits for its parent's votes with an older anchor. Three tests at such rates met the vote bound up to about 2 s later.

## Expired votes

A stall at tip `s` lets the attacker fill the quorums on `s - 1`, `s` and `s + 1`, one more than before. That adds `k` = 128 to the [7,000 votes](vote-expiry.md#what-remains) per stall. The heights whose late votes expire are the same.

## Attack

`quorum-race` completes each certificate and releases its hidden votes early, to all nodes but the better leaders, and proposes at every height. With 25% on 13 nodes, in two simulated runs of ten minutes each:

| Delays | Weight | Blocks | p99 | Longest censorship |
|---|---|---|---|---|
| Ordinary | 25.0% | 24.7% | 4.1 s | 2.2 s |
| Chosen | 25.1% | 25.4% | 16.3 s | 8.3 s |

With [immediate commits](immediate-commit.md) and before re-election, 65 runs of the [campaign](../docs/attacks.md#the-campaign) met every limit, with at most 25.7% of the weight: one seed of each attack
in seven scenarios, and `withhold` in `chosen` and `hour`.

## Tried without a gain

**Pacing.** While `d < T`, a block is prepared before the miners have left its parent. A wait that makes both coincide should save `T - d`, and 1.7 times that in the vote bound. It was estimated from the missing votes and
the last round's duration. At the `vote_bound` level it changed p50 / p99 from 1.78 / 2.45 to 1.79 / 2.43 s on 17 nodes, from 1.51 / 2.02 to 1.52 / 2.04 s on 6, and from 1.99 / 2.51 to 1.87 / 2.50 s with `T` = 0.5 s.
It may pay once `d` is well below 0.1 s, which the simulator's regions do not reach.

**Optimistic proposals**, a block per delay, were not simulated. Heights cannot be faster than `T + d` while each needs `k` votes, so they would save at most `d - T` of the wait for a proposal (computed):
nothing on a small network, 0.07 s with the delays of 800 nodes, and 1.75 s if every delay is 2 s. The last case would need votes in block `h + 3`.
