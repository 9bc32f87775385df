# Reaching the target on 800 nodes

Real processes, eight per 4-core VM, in four regions, at 4,000 transfers/s with bursts of 12,000/s. One run per row, so
the rows show where the bottleneck was; the linked entries have each change's own gain.

| Commit | Duration | p50 / p99 | Cores per node | Copies | Block delay p99 |
|---|---|---|---|---|---|
| c305a7c, just before `baseline` | 90 s | 10.0 / 22.7 s | 0.25 | 1.24 | ≤ 5 s |
| The same, `verification_delay` 60 ms, `min_transaction_age` 600 ms | 60 s | 10.6 / 19.8 s | 0.24 | 1.25 | ≤ 3 s |
| 7305d41 | 120 s | 8.6 / 10.6 s | 0.15 | 1.04 | ≤ 0.9 s |
| 797f970 | 600 s | 8.6 / 12.5 s | 0.16 | 1.05 | ≤ 1.25 s |
| 797f970, another load seed | 600 s | 8.5 / 10.3 s | 0.16 | 1.04 | ≤ 0.9 s |

The first version met the target at a steady load, with a p99 near 10 s, and missed it in a burst. The first guess was
gossip timing, but the second row changed little. `vmstat` then showed the VMs about 5% idle during the burst. Blocks took
2 to 3 s to validate, each later smaller vote proposed another full rival, and three or four rivals per height kept the
VMs saturated for 25 s after a 5 s burst. The fixes were less CPU per transfer ([signatures](signature-verification.md),
[ledger and allocator](node-cpu.md), [network](network-cpu.md)) and fewer rivals ([proposing](proposing-policy.md)).

The fourth row ran beside a second 800-node network on other VMs, possibly of the same hosts. Its worst burst had a p99 of
14.5 s, and the other nine at most 11.9 s.

Seven minutes after that run's load had ended, 575 nodes exited within a second, at final height 720. The second run
reproduced it with the logs kept: eight nodes shared an 8 GiB disk, all wrote their 78 MB snapshot at the same height, and
stopped with `ENOSPC`, as designed. Snapshots coincide on all nodes, so equally sized disks fill together.

## With a million senders

The rows above send from one account per broker, which flatters batch verification and the caches. These send from all
accounts, at eeb19f9, for 600 s. Between the two commits lie [even peer counts and one verification per flush](network-cpu.md),
[paced snapshots](snapshot-pacing.md), the [bucket method](signature-verification.md) and [smaller cells](ledger-state.md).

| Cores per VM | p50 / p99 | Cores per node, mean / busiest | Blocks over 1 s | Cold blocks over 2 s |
|---|---|---|---|---|
| 4, at 797f970 with the lighter load | 8.6 / 12.5 and 8.5 / 10.3 s | 0.16 / 0.22 | 25 of 461, 9 of 468 | Not run |
| 4 | 8.6 / 10.5 s | 0.148 / 0.198 | 6 of 485 | 3 of 8 |
| 8 | 8.2 / 9.2 s | 0.143 / 0.208 | 0 of 501 | 0 of 9 |

The 8-core run followed because the 4-core run still missed the block target. Its VMs were 58% busy on average, and a burst
triples the load. With the same binary and twice the cores, the slowest block fell from 1.25 to 0.58 s, so the rest of
that tail is queueing for a core. In the slow cold blocks, most of the last nodes were on two VMs.

The busiest node now depends on its machine, not on its peer count. All 13 nodes above 0.2 of a core were on three VMs, of
which one had 47% steal time. The four busiest had 13 peers, against a mean of 12. The network thread is still the largest
part, at 0.057 of a core, followed by the ledger (0.026), the verifier (0.022) and consensus (0.020).

## Block version 3

Eight nodes per 6-core VM, an MTU of 1,500 and 0.5% loss. One run per cell.

| Commit | p99 without a fault | A region loses power | `combined` | Cores; Mbit/s |
|---|---|---|---|---|
| 9c5c0ca, loads of 50 to 70 s | 4.26 s | 6.59 s | 9.41 s | 0.172; 12.1 |
| 0c29798, loads of 600, 70 and 150 s | 4.05 s | 6.39 s | 16.49 s | 0.153; 10.3 |

A height takes 0.8 s, so the floor of the maximum is about 3.6 s: the spreading of a transfer, a wait for the next proposal, the prepare, and `Δ`.
At 9c5c0ca the network thread took 0.092 of a core, consensus 0.029, the verifier 0.025 and the ledger 0.020.

### The 16.5 s under `combined`

The second run missed 15 s through one episode of about 20 s, and its logs were not kept. The suspects were backoff, a shrinking payload limit, and
fetches from the attacker. None appeared in the simulator:

| Simulated, with bursts | p99 | Heights in backoff |
|---|---|---|
| 64 nodes on links, 100 s | 9.0 s | 0 |
| 17 nodes with the delays of 800, 40 seeds of 160 s | 8.8 to 15.3 s, median 11.2 s | 0 |

The longest waits that I traced were consecutive heights with the attacker at rank 0. Each takes 1.8 to 2.2 s, because it releases its last chunk just as
the block of rank 1 has spread.

The genesis of a devnet with `--hosts` is deterministic, and fixes the first epoch's leaders. Recomputed for that run, it gives the attacker rank 0 at
the six heights from 62 to 67, which the 50 s run would not have reached. Six times 2.2 s, plus about 5 s for the honest block and the wait after a contested height,
matches the measured maximum of 18.6 s. A run of 100 heights has six in a row with a probability of 1.8%. In 150 s, 1% of the transfers is under 2 s of load, so
the p99 of such a run is that of its one worst episode.

At b7add70, ten minutes on the same genesis gave a p99 of 11.7 s. The episode recurred, with a maximum of 19.5 s, so the longer run explains the lower figure.
