# Memory and recovery in a long stall

Figures are simulated unless marked: `fast` profile, 100-600 ms delays, a partition that drops messages without disconnecting.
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

## Signers that are reachable but certify nothing

The figures of this section predate the height limit of `pause-mining.md`.

The pause above needs missing heartbeats. If only attestations are lost, or prepares succeed and commits do not, the tree
gained 3,400 blocks per hour. The earlier extrapolation of 200 MB per hour was too low: real nodes grew by about 450 MB.

| Option | Result |
|---|---|
| Pause permanently at a fixed height above the final block | Rejected on paper. Signers that have prepared rivals need new heights, and confirmation needs new votes, so it can deadlock |
| Resume periodically | Rejected on paper. Recovery within 60 s needs the chain to run at least a third of the time, so growth stays linear |
| Resume on a sign of recovery, and once per doubling of the stall | Chosen: `stall_limit.rs`. Growth is logarithmic |

Two defects of the first version:

- Signs had one shared limit. In a 2:6 partition, a 25% attacker completes the quorum, so it could use up the limit by
  switching its heartbeats on and off. The real heal then started no run. Returning signers now start runs of their own,
  and each counts once per stall. Found by reading, and covered by a unit test.
- Only a quorum's signatures were a sign. After half of the nodes had restarted and lost their commits, the heal started
  no run, in five of five seeds. A third of the weight now suffices.

Simulated with `--nodes 8 --duration 3740s --stall-timeout 2h`, a fault from 20 s to 3,620 s, and three to five seeds.
Only the two rows with a partial restart include the second fix. No run had conflicting final blocks.

| Fault | Largest tree (blocks) | Longest recovery (s) |
|---|---|---|
| `drop-attestations`, `drop-commits` | 808, 807 | 11, 13 |
| The same with `--delays maximal` | 677, 644 | 35, 37 |
| The same, and all nodes restart at the heal | 795, 807 | 36, 30 |
| The same, and four nodes restart at 3,000 s | 1,088, 1,170 | 14, 14 |
| The same, and three nodes each restart at 2,000 s and 3,000 s | 1,291, 1,440 | 15, 15 |
| `drop-commits` with a silent 25% attacker | 713 | 31 |
| 4:4 partition | 425 | 17 |
| Three nodes down | 224 | 34 |
| `payload-delay 60s 0-3` | 1,857 | **over 120** |

The last row is a cost of the limit. That fault delays even empty blocks, and its end produces no event, so the nodes wait
for the wall clock. With four nodes and a fault of 980 s, finality resumed after about 255 s, and after 33 s without the
limit.

A restarted node has a new limit, so after a partial restart some nodes run while others pause. That acts as a partition
that heartbeats do not show: the running nodes confirm blocks that the others lack. Up to 762 such confirmations in three
seeds counted as outweighed. None was final, since a paused node commits nothing.

### Real processes

Four idle nodes on one shared machine, in a build that was patched to drop received attestations and certificates while a
file existed. Each row is one run, from before the second fix and those of `pause-mining.md`. Sizes are of the largest node.

| Case | Resident MB after 0, 10, 30 and 60 minutes | Recovery (s) |
|---|---|---|
| Without the limit | 34, 111, 258, 485 | 7.1 |
| With the limit | 33, 94, 122, 143 | 8.6 |
| Healed after 25 minutes | | 10.6 |
| The same, and all nodes restart | | 33.6 |

### An attacker that mines through the pauses

`UnpausedMiner`, a test attacker that `hoard` has since replaced, had 25% and served its branch. With four honest nodes and six seeds,
for ordinary and for 2 s delays:

| `drop-attestations` until | Largest tree | Recovery (s) | Its share of final blocks | Its share of weight |
|---|---|---|---|---|
| 600 s | 362, 437 | 11, 43 | 26%, 57% | 25.1%, 25.0% |
| 1,200 s | 574, 704 | 14, 44 | 35%, 64% | 25.1%, 25.1% |
| 3,620 s | 1,270, 1,514 | 15, 45 | 54%, 77% | 25.0%, 25.0% |

Its blocks of the pauses become final, but they are stalled blocks, without transactions or weight. An attacker that
hoards those votes for the first blocks after the stall was not simulated. Late votes limit it to `32 × 8k` votes per
stall, 0.3% of the window (computed).

This attacker publishes its whole branch at once. One that releases it in parts is much stronger: see `pause-mining.md`.
