# Attack campaign: more keys, strategies and nodes

## Problem

The first campaign ran eight attackers, each with one key and one strategy, against eight honest nodes. Several limits
are per key, and the worst bug so far needed over ten nodes (`bound-review.md`).

## Keys

| Option | Result |
|---|---|
| The simulator mines with each key in turn | Built first. A real process could not use it |
| A mining job names its key | Rejected: it adds an attacker's feature to the node |
| The attacker solves each mined vote again for a random own key | Chosen. Both drivers run it, at twice the hashing |

With 5,000 keys, each is below the weight floor. In 500 blocks of each of six attacks, no table gave the attacker any
weight, and no stall exceeded 36 s. The campaign uses 1, 10 and 100 keys.

## Combined strategies

`combined` is a designed sequence, and `mixed` draws one. The guess was that a burst of withheld votes, followed by
`bounce`, would stall finality for longer than either. At 6af7e60 it did not: 60 s for `combined`, 62 s for `mixed` and
70 s for `bounce`, over 85,000 blocks each.

## What the runs found

All are simulated, at a 25% share. `simulator.md` describes the stricter checker that they use.

| Commit, nodes, final blocks | Finding | Cause |
|---|---|---|
| fe30a2b, 32, 30,163 | None | |
| fe30a2b, 100, 25,052 | 3 outweighed (`mixed`, seed 203) | 8 s after a heal, one side confirmed its heavier branch, which the other still held out. Nodes now drop their anchors while a quorum is absent |
| 6af7e60, 9, 854,026 | 5 outweighed (`censor`, seed 5035) | A final epoch boundary reset the root, and a heavier branch from a partition won for about 2 s. The root now survives the boundary, and that seed has none |
| The same | Recovery of 61.5 and 66.2 s (`equivocate`, seeds 5022 and 5024) | Not fixed: see below |

Every finding is from `partition-chosen`, and the theorem covers neither outweighed case. They were counted all the same,
and the node was changed instead of the checker.

In both slow recoveries the attacker gave each of the eight nodes its own block, and they stayed on separate tips for
30 and 44 s. A node that mines alone needs about 8 s per height, and each height has one tie-break, so a few failed ones
exceed the target. That was a wrong guess: `partition-recovery.md` has the cause, as change 18.

The last campaign (c3a9b35, seeds 6000 to 6039, 1,002,632 blocks) met every target, with a longest recovery of 52.5 s.
That is a matter of seeds: 5022 and 5024 are as slow at that commit as before.

Dropping the anchors removed nearly all uncovered confirmations (30 remain), but probably has a cost where recovery was
already short or blocks are slow. Other rules changed between these commits too, and were not measured apart.

| Measurement | Before | After |
|---|---|---|
| Real processes, 12 runs: longest latency across a 30 s partition | 42 to 55 s, median 46 (fe30a2b) | 42 to 53 s, median 51 (6af7e60) |
| `k51`, 80 partition runs: mean of the longest recovery | 98 s (ab4ada5) | 111 s (f22c568) |
| `k51`, 200 runs: stalls over 120 s | 3 | 26 |

## An attacker that triggered itself

`cold-block` publishes a full block at each load spike, and took its own blocks for spikes. Ignoring own blocks was not
enough on real nodes (44 full blocks in 121 heights), probably because honest leaders take over the transfers of a losing
block. With a cooldown of six heights, a run of the same length had 21.

## Against finality after one block

The sections above describe `9b2e6f3`. [backoff.md](backoff.md) has what the new strategies found with chosen delays. Other findings:

- **A permanent stall, in 1 of 1,000 random fault schedules.** The first 600 schedules had found nothing. `bounce` signed two blocks of
  one height, and two more on entering backoff. A restarted node got only a third one, and prepared it. Its peers refused that block, and sent
  the proof of equivocation only to a node whose candidate they knew. They now also send it for an unknown candidate.
- **The slow profiles.** A payload of 60,000 transfers takes over a second, so an empty block of rank 1 displaced it: `combined` had a p99 of
  362 s on `one-block`. Waiting `T/4` for a better payload gave 145 s, although it raised `cold-block` from 53 to 92 s.
- **Weight from outages.** Honest miners stop at the vote limit of a stalled height. An attacker goes on, and fills the limits of the earlier heights.
  No rule prevents that yet.
