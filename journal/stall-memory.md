# Memory and recovery in a long stall

All figures are simulated: `fast` profile, 100-600 ms delays, a partition that drops messages without disconnecting.
Memory is the growth of the simulator's resident size divided by the node count. Recovery is the time from the heal
until every node has finalized 20 more blocks.

| Case | Heights at the heal | Memory per node | Recovery |
|---|---|---|---|
| 3:3 for 60 s, six seeds | about 40 | 2-3 MB | 25-28 s |
| 3:3 for 1,000 s, no pause | 400 and 406 | 25 MB | 29 s |
| 2:3 for one hour, no pause | 1,161 and 1,612 | 95 MB | 74 s |
| 3:3 for one hour, no pause | | | the run was stopped after 200 s of wall time |
| 2:3 for one hour, with the pause | 204 | 13 MB | 25 s |
| 3:3 for one hour, with the pause | 205 | 14 MB | 33 s |

## Stalled blocks alone do not bound memory

A stalled block has no transactions, but it still holds `k` votes. Memory, the download after the heal, and each
confirmation pass all grew with the length of the stall.

Options:

- Stop proposing but keep mining. Rejected on paper: each side would pile votes on its own tip that no block carries
  across, each would keep its own branch confirmed, and neither would accept the other's tie-break.
- Propose more slowly. Rejected on paper: growth is still unbounded, and it has the same problem with surplus votes.
- Drop all votes and blocks while the tip is far above the root and the signers are unreachable. Chosen. It is
  equivalent to disconnecting the node, which the protocol already tolerates. Heartbeats need no mining, so the pause
  ends by itself. The condition uses the root and not the final block, so any new certificate also ends it.

The pause also cut the 2:3 run from 181 s of wall time to 9 s.

The first test with 20-height epochs needed 67 s to recover. Each boundary between the final block and the tip cost
18 s, of which 12 s was the tie-break's timer starting again in the new epoch. The stall now carries over the boundary.

## Both sides must count the same votes

A node that fetches a rival branch gets its blocks, but not the old losing blocks beside it. If it kept the votes on its
own old losing blocks, each side of an even partition would see itself ahead for good. Evicting a side branch therefore
subtracts its support from its ancestors.

## Fetching a branch

Requesting one missing parent at a time costs a round trip per block: over two minutes for 200 blocks at 0.7 s
(computed). `BranchRequest` fetches upward from the fork in batches, so each block is validated on arrival.

## Floods of sibling blocks

One quorum lets its leader sign any number of blocks. Evicting the weakest sibling would lose rival votes that
confirmation needs, and a fixed cap would let an attacker fill it before the honest block arrives. So the price of a
further sibling doubles, in votes, and a refused sibling counts as a rival with that many votes. That and the eviction
of side branches both turned out to lose votes; `bound-review.md` has the fixes.
