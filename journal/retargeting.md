# Retargeting against false timestamps

Simulated: `fast`, six honest nodes, a 25% attacker that delays honest messages by 2 s, `initial_vote_work` 32, 600 s,
one seed. The attacker's clock gains or loses 10 s per second. The run is the test in `nilvara-sim/src/attack/tests.rs`.

## Problem

The first rule read the median of nine block timestamps, each the median of a quorum. It assumed that a 25% miner rarely
leads five of nine blocks. The `censor` attack showed that with 2 s delays it can lead nearly all of them. It then needs
only 2 s to mine half of a quorum itself, and can include the honest votes in every third block, before they are overdue.

| Rule | Blocks led | `vote_work`, clock gaining | `vote_work`, clock losing |
|---|---|---|---|
| Median of nine block timestamps | 94-98% | 32 to 8, which is the floor | 32 to 56, still rising |
| **Median of all votes in 32 blocks** | 97-99% | stays 32 | stays 32 |

A falling work multiplies the vote traffic, and a rising one slows finality, both without limit.

## Options rejected on paper

- Hold out a block whose timestamp is far from the local clock. Confirmation would then depend on wall clocks.
- Take each block's median over all its votes, and weight the blocks by work. The attacker controls a block with half of
  its votes, so a quarter of the votes controls half of the weight.
- Keep every timestamp of the window in the chain state: about 200 KB per tentative block. Eight quantiles per block take
  64 bytes, and overstate the attacker's share by at most 1/16.

## What remains

The attacker can shift a midpoint within the honest timestamps of its window. By hoarding votes it may also hold the
majority of a single window. Each interval starts where the last ended, so the next step undoes either. This is an
argument, not a measurement. The first step now comes at about height 70 instead of 45.
