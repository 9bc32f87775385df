# The burst in which a region fails

## The questions for real machines

1. On 128 nodes, four per 8-core VM: which threads, functions and waits fill a burst, when packets cross real links with an MTU of 1,500 and loss? One 32-core machine has no paths of several hops, no such kernel path, and no spare cores while several changes are developed.
2. On the same size: what does each group of changes gain, with builds in turn on the same VMs?
3. On 800 nodes: what are the p99s of the main job before and after, and where does the time go now? The costs of 800 signers, and a quorum that waits for the slowest of 150 VMs, exist only at that size.

All runs use real processes and [the method of the time breakdown](time-breakdown.md#method). Each figure is a p99 in seconds.

## 128 nodes

The first profile, at 30,000/s, showed 44 µs per payment. Page faults took 6 to 8% of that, and nearly half of the verifier's time went to reading state records, because 4 million accounts exceeded the limit for loading the state.
The slowest payments lost 1.4 s before they reached the leader. So the work went to [admission](concurrent-admission.md), [gossip](burst-gossip.md), [the transport](packet-loss.md), [the state](flat-records.md), [the log](staged-payloads.md), [priorities](thread-priorities.md) and [leaders](late-blocks.md#turns-in-a-burst). Those entries have each change's own gain.

| Build, one run each | Load | p99 | Cores | Remark |
|---|---|---|---|---|
| `4e2b396a` | 40 s, a power loss in the burst | 5.79 | 0.62 | |
| `ff375e8b` | The same | 6.19 | 0.44 | Both alternating leaders were lost, and their substitute's block was empty |
| The same, without huge pages | The same, another seed | 4.88 | 0.50 | |
| `ff375e8b` | 180 s: no fault, a power loss, another | 3.46, 3.65, 4.58 | 0.41 | In the last minute, `load` fell 1.4 s behind its schedule |
| `e14a00d0`, other VMs without IFMA | A burst every 30 s, each with a region cut off | 3.88, 3.70, 3.74, 3.59 | 0.59 | |
| The same with nine outbound peers | The same | 3.92, 3.48, 3.84, 3.39 | 0.62 | Not adopted: 45% more packets |

The second row was the lesson: 30% less CPU time and a worse p99, because one dead leader outweighs every gain in execution. These histories passed their check.

## 800 nodes

The same 200 VMs, in this order. A region loses power in the second burst, and again in the third.

| Build | Seed | p50 | No fault | Power loss | Again | Cores | Mbit/s | Peak GB |
|---|---|---|---|---|---|---|---|---|
| `956547bf`, with payload notices | 11 | 3.05 | 4.38 | 5.31 | 5.10 † | 0.51 | 29 | 1.6 |
| `4e2b396a` | 11 | 3.30 | 7.39 | 7.96 | 6.46 | 0.70 | 33 | 1.4 |
| **`956547bf`, without notices** | 11 | 2.97 | 3.36 | 4.12 | 5.15 | 0.48 | 28 | 1.6 |
| With notices, at `vote_bound` | 12 | 1.79 | 2.98 | 3.39 | | 0.50 | 29 | 1.4 |
| With notices, beside `combined`, a million accounts | 13 | 3.16 | 5.63, 6.41 | | | 0.49 | 31 | 1.1 |
| **Without notices** | 14 | 2.95 | 3.78 | 4.29 | 5.25 | 0.48 | 28 | 1.6 |
| `4e2b396a` | 14 | 3.24 | 5.44 | 6.69 | | 0.72 | 32 | |

† That cut came at the end of the burst.

Nothing stayed pending. Every history passed, except that the last one's check had not ended when the VMs were returned. The budget allowed two runs per build, not three.

**Notices were removed.** They shortened heights on 128 saturated nodes before the other changes, but no pair shows a better p99, and they add a message and a second way to execute a block. One run does not prove that they hurt: the two runs of `4e2b396a` differ by more.
In the simulator they gained beside attackers, so the row of `combined` may be optimistic for the design without them.

## What stands in the way

| Target | Measured | Cause |
|---|---|---|
| 4.0 s with a power loss | 4.1 to 5.2 s | [Slow VMs in the quorum, and their own clients](time-breakdown.md#the-current-table-956547bf) |
| 3.3 s without a fault | 3.4 and 3.8 s | The steady load's slowest 1% already take 3.25 s. A block needs 0.35 s for its certificate and a height 0.41 s, of which under 0.05 s is computation |
| 6 s beside `combined` | 5.6 and 6.4 s | [One drawn turn](late-blocks.md#what-stands-in-the-way-of-6-s) costs 1.6 s and a contested height |
| 2.5 s at `vote_bound` | 3.4 s | The median payment needs 1.1 s for its certificate with the region down, and the commits and votes another 1.3 s. [The computed floor](vote-bound-latency.md) is 2.3 s |

A lead: in the run with notices, a node with 7% of the payments and no steal time took 0.7 s to receive them, 0.4 s to admit them and 0.5 s to get them to the leader. The next run with that seed did not repeat it.

## One machine

`4e2b396a` and `0e589b70` took turns three times on a quiet 32-core AMD EPYC VM. The latency runs have 0.5% loss and checked histories, and the throughput runs have none.

| Measure | Before | After | Target |
|---|---|---|---|
| 16 nodes, a region killed: p99 (s) | 3.19, 3.34, 3.22 | 2.93, 2.99, 3.10 | 2.9 |
| Cores per node in those runs | 0.56, 0.53, 0.55 | 0.39, 0.37, 0.41 | 0.35 |
| Thousands of payments/s on 2 cores, with 150,000/s offered | 67, 76, 74 | 105, 94, 105 | 120 |
| µs per payment in batches of 100 | 6.5, 6.7, 7.3 | 5.8, 5.7, 5.4 | 4 |

Of a single payment's 20 µs, the verifier threads take 8, the ledger 3.5 and the network 3. A batched payment has no large item left: the ledger takes 1.4 µs, and six other threads 0.4 to 0.9 each.

With 1.8 s on every link, three runs of `08de49a3` beside other work had p99s of 14.9, 15.1 and 15.0 s, and passed their checks. The target is under 15 s.

## The fault suite

33 of 34 scenarios passed on `08de49a3`, with 8 nodes at 1,000/s. The upgrades did not run. In `random-operations`, a node that restarted 21 s behind on a link of 5 Mbit/s was not ready within 120 s.
Its sync gained 27 heights in 70 s, and then none. We have not traced that, nor run the scenario on `4e2b396a` with this seed.
