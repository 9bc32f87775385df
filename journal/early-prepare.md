# Preparing before confirmation

## Problem

Two gossip rounds, prepare and commit, follow a block's confirmation. Only the commit has to wait for the margin, so the
prepare round could overlap with it.

## Comparison

A temporary patch prepared the block three heights below the tip, confirmed or not, except during a stall. Simulated
with the scenarios of [the proposing policy](proposing-policy.md). Submit-to-final p50 / p99:

| Scenario | Prepare at confirmation | Prepare early |
|---|---|---|
| Steady | 9.20 s / 10.43 s | 8.95 s / 10.12 s |
| `balance`, chosen delays | 23.1 s / 46.4 s | 21.0 s / 45.3 s |
| `bounce`, chosen delays | 24.7 s / 47.4 s | 21.7 s / 46.3 s |

It gains one message delay. The expected loss of liveness did not appear: the longest stalls were 34 s and 41 s, against
36 s and 41 s. But neither attack aims at early prepares.

## Decision

Not adopted. The certificate rules stay safe, but the proof of the vote bound of `9b2e6f3` no longer
gives what it should. A prepare certificate moves the root, and the theorem excludes changes of root. Today the root
normally moves only to a confirmed block. With early prepares, signatures would select every block, honest votes would
follow them, and the margin would measure that. A hidden branch with more votes could never replace the block, so it
would instead delay its confirmation. That is a different rule, and 0.3 s does not pay for a new proof.

There is no switch for it. [Signing without the margin](sign-without-margin.md) already lets signatures select blocks,
and gains 6 s.
