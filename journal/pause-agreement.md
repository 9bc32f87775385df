# Nodes that pause at different times

## Problem

Each node has its own stall limit, and a restart resets it. A restarted node therefore mined and prepared alone while the others
were paused. `scripts/stall_schedules.py` draws such schedules for four nodes. Of seeds 0 to 299, 11 needed over 60 s to recover,
4 did not recover in the 300 s observed, and 23 had outweighed confirmations. In one trace a signer stayed 12 heights ahead
throughout, and the others deferred each of its blocks and built rivals.

## Options

Simulated on seeds 0 to 299, or to 449 where marked. Each row builds on the last row in bold above it.

| Change | Over 60 s | Longest (s) | Runs with outweighed confirmations |
|---|---|---|---|
| **None** | 11 | over 300 | 23 |
| Any certificate above the pause lifts the limit | 15 | over 300 | 22 |
| **A node first stops preparing, and pauses once the limit is idle. Such a certificate lifts the limit only near the final block** | 6 | 127 | 0 |
| **Blocked mining counts as a pause** | 4 | 70 | 0 |
| The limit catches up in doubling steps | 5 | 144 | 0 |
| **Only a signer that has prepared above the others slows its increments** | 7 of 450 | 127 | 1 |
| **It slows by a factor of 4 instead of 2** | 4 of 450 | 73 | 0 |

The third row needs no new message. Heights need certificates and certificates need a quorum, so all nodes stop at one height.
A pause flag in the heartbeats was rejected on paper: it costs a delay at each heal, and the attacker can send both values.

Slowing every node's increments had a cost of its own: after three failed tie-breaks, each further one took twice as long.

Two mistakes followed the last row:

- The runs below a prepared height made no difference in these schedules (6 of 450 without them), and were removed. A review
  computed with `StallLimit` alone that a gap of 192 heights then takes nine hours, so they are back.
- A restarted signer counted as isolated if another signer had prepared the same block. Three of four nodes then slowed down,
  and seed 48 did not recover. It now needs its own signature in the pool.

With both fixed, 3 of those 300 seeds exceed 60 s, with at most 67 s. `docs/security.md` has the figure for unused seeds.

## Not solved

An isolated signer still gets up to about ten heights ahead. If the quorum needs it, the others catch up at `2Δ` per height.
