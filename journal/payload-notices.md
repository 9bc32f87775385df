# Announcing a payload before its block

**This design was removed,** because it showed no gain on real nodes, [800 included](burst-latency.md#800-nodes). Only the rewards that create an account remain.

## Problem

A payment's p99 is its spread, plus the wait for a leader's selection, plus that block's time to its certificate, plus the age. A height was one chain: the build, the header, the payload, its execution, the fsync and the prepare quorum.
On 128 real nodes with a region down, that took 0.45 s at 10,000/s and 0.9 to 1.2 s in a burst, because the build, the payload and the execution grow with the block, and a longer height makes a larger block.
Each signer's ledger was idle from its prepare to the next header, which is over half of a height.

## Choice

The next leader builds as soon as that saves time, at the earliest when it has executed the parent. It floods a signed *notice* of 172 bytes: the height, the parent, the count and the root. Signers fetch, verify, execute and
[stage](../crates/nilvara-storage/src/staged_payload.rs) the payload while they wait for the parent's certificate. When the header arrives, they add the rewards and compare the commitment. No validity or signing rule changes.

| Detail | Rule | Reason |
|---|---|---|
| One download | From block version 5, frames name a payload by the hash of the notice's fields, which a header has too | A block continues the download of its notice at any stage, also between nodes of which only one has got the notice |
| Compatibility | Notices follow only a parent of version 5 | `1e56fed8` cannot decode them, and cannot follow such blocks |
| Budget | One notice per parent, only from a leader of rank 0. A node fetches and relays it only once the parent is its candidate or its tip | It cannot compete with the parent's own download. A leader can cause one further download, which another block of its key ends |
| The early result | It counts only if no transaction names a rewarded miner, none is a resolution, no deadline lies between the estimated and the real ledger time, and the commitment matches. Otherwise the block is executed again | A verdict must not depend on the notice. The leader's own condition, that no miner is a rejected payer, rests on a longer argument |
| A header during the early execution | The verdict follows the last transaction, before the update of the tip | On 128 nodes, the header reached the slowest tenth during that execution, and their verdict came an estimated 50 to 100 ms later than without a notice. The gain is not measured |
| Timing | The lead is the longest recent time from a payload's request to its execution, less the wait for votes, and half as much again, up to `Δ/10`. Under `Δ/20` there is no notice | An early notice leaves out transactions, and a late one delays the prepares |
| Prediction | The round ends after the median of the last three rounds of its parity | A first version took the last five gaps from the candidate to the next round. Half of them followed the leader's own blocks, so many notices came 15 to 60 ms before the header |
| Rule L7 | Omissions count from the notice, by at most `Δ`. The check runs when a block becomes the candidate | At the tip, it delayed the next build, and would undo the early execution |

## Measurements

**128 real nodes,** four per 8-core VM, in four regions with 0.5% loss. A region is cut off in the burst. One run each of the first version, before this round's gains in the spread of transactions. Times are means over the payments.

| Notices | 10,000/s: height / selection to certificate (ms) | Burst, the same | Median payment in the burst (s) | p99 (s) |
|---|---|---|---|---|
| None | 424 / 390 | 1,025 / 1,010 | 4.20 | 5.04 |
| **Adaptive** | 382 / 403 | 659 / 1,030 | 3.83 | 4.98 |
| At the earliest | 367 / 543 | 681 / 1,067 | 4.17 | 5.64 |

The slowest payments of these runs lost 0.8 to 2.2 s before they reached the leader, so the p99s do not separate the rows. In the last, clients took 0.3 s longer to reach a node.

**A second pair showed no gain,** on other VMs, after execution and spread had become faster. Each run had three bursts, in each of which a region was cut off. The p99s were 4.00, 3.79 and 3.57 s without notices, and 4.19, 3.82 and 3.60 s with them.

| Cause | Evidence | Change |
|---|---|---|
| In a ledger of over 1,125,000 accounts, a block's rewards create only one account. A reward that created one could not be added afterwards, so every early payload was executed twice, also before there were notices | Completing a payload took 12 to 146 ms up to height 125, and about 1 ms from height 129 on. With 800 miners that would last a whole run | A reward may create an account that no transaction has loaded |
| The margin was as long as the saving | In the later bursts, notices came 250 ms ahead and cut the time from the proposal to the certificate from about 490 to 375 ms. Heights then waited for votes, at 0.45 s | Half the margin |
| The slowest payments waited for a dead leader's substitute | That height took 0.8 to 1.1 s in both runs | None here |

**The simulator,** with the delays of 800 nodes, that longer margin, a slower decay of the lead (an eighth per height instead of a quarter), and without contention for CPU time. p50 / p99 in seconds:

    nilvara simulate --nodes 17 --relays 783 --delays ordinary --tick 10ms --duration 60s --blocks 100000 --seed 10 --seeds 2 --rate 0 --fault '10s load 30000' --fault '5s crash 0,4,8,12'

| Scenario | Without | With |
|---|---|---|
| 10,000/s, no crash | 3.36 / 3.88 | 3.27 / 3.67 |
| 30,000/s, a quarter is down | 3.60 / 4.38 | 3.42 / 3.92 |
| The same without `--relays` | 3.08 / 3.51 | 3.03 / 3.43 |
| 12 nodes, 1.8 s on each link, payloads of 0.3 s | 13.7 / 17.0 | 13.7 / 16.7 |

Beside a 25% attacker, at 10,000/s for twice four minutes, with the first timing. A p99 rests on a few episodes:

| p99 (s) / attacker's blocks | `withhold` | `balance` | `equivocate` | `bounce` | `censor` | `cold-block` | `combined` |
|---|---|---|---|---|---|---|---|
| Without | 7.2 / 0 | 7.6 / 9% | 4.7 / 0 | 5.9 / 0 | 6.9 / 21% | 7.0 / 2% | 7.2 / 5% |
| With | 4.7 / 0 | 5.8 / 2% | 3.9 / 0 | 4.1 / 0 | 6.0 / 10% | 4.8 / 0.1% | 6.8 / 2% |

The attacker's weight stayed at or under 25.1%. The strategy `decoy-notices` announces 60,000 unseen transfers, and then proposes others or nothing. Its test allows 10 s of censorship.

**One machine shows no gain.** 12 real nodes on 8 shared cores of an AMD EPYC VM at a load average of 60 to 75, with one burst in 12 s. The variants took turns, with switches that were not committed.
A run's p99 follows its CPU time per node, 0.36 to 0.46 cores, more than its variant. When the cores are fast, heights wait for votes, and few payloads are announced.

| Variant | p99 (s) | Height in the burst (ms) |
|---|---|---|
| Without notices | 4.05, 2.90, 3.83 | 473, 338, 451 |
| With | 3.61, 3.34, 3.47 | 392, 368, 406 |
| With, but no early execution | 2.87, 3.77 | 337, 461 |
| Without; at most 12,288 payments, `T` = 125 ms | 3.21, 4.02 | 317, 415 |

Eight nodes on four cores have no idle time that a notice could use: p99 was 8.6 s with notices, 7.6 s without, and 8.7 s with the bounded blocks, in one run each.
With 1.8 s on each of 12 nodes' links, the first timing, whose margin had no bound, raised p99 from 15.97 to 16.24 s in one pair. The present one has run there only in the simulator.

## Bounded blocks

The same simulation, at 10,000/s with one burst of 5 s and a quarter down. The last rows halve `k` and `T`.

| Block limit | Without notices: p99 (s) | With |
|---|---|---|
| 24 MiB, as today | 4.25 | 3.90 |
| 20,000 payments | 4.24 | |
| 15,000 | 4.94 | 3.83 |
| 10,000 | 7.64 | |
| 24 MiB, `T` = 125 ms | 4.12 | 3.85 |
| 15,000, `T` = 125 ms | 4.87 | |

A height takes two message delays whatever its size, so a limit cannot raise the rate of blocks. It either never binds, or queues the burst. Blocks stay unbounded.
Only after a stall of over about 1.3 s would two blocks serve the oldest payments sooner than one: by 0.45 s for the 79,000 payments of one real stall (computed). Signers would complain about the omission, so that was not built.

## Not built

- **Executing a payload's prefix during its download,** and **building incrementally.** A notice takes both steps out of the height. They could still shorten the time from the selection to the certificate, by at most the shorter of the download and the execution, and by the build: 110 and 55 ms in a burst on 128 nodes.
- **Proposing on an uncertified parent** would also overlap the header's delay. But a block carries its parent's certificate, on which the epochs, the restarts and re-election rest.
- **Miners that leave a block before they see its `k` votes.** Heights of small networks now wait for votes: 0.33 s instead of `T` = 0.25 s, and 0.40 instead of 0.33 s with a region down. On 128 nodes the certificate takes as long.

## Costs

- Without an attacker, heights are up to 40% more frequent, and so are their signatures.
- An attacker whose valid payloads are slow makes honest leaders announce early for about ten heights, which costs a payment at most the gap between a prepare and the next round, and at most `Δ/2`.
- A payment to or from a miner's key in a block costs its signers a second execution.
- The simulated secret history forked from the parent of the victim's last vote. With faster heights that is often below the victim's certificate, and the victim halted in 8 of 24 seeds instead of being tested. It now forks from the victim's last commit.
