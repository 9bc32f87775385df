# Measurements of earlier builds

The manual had these figures until [newer ones](../docs/performance.md) replaced them. All are from real processes on AMD EPYC VMs, with AVX-512 IFMA unless marked otherwise.

## Before hedged failover

The load and the links are [those of the manual](../docs/performance.md#latency).

### 800 nodes at `3f25f00`

One run of `3f25f00`, with 4 million accounts and four nodes per 8-core VM **without IFMA**. In the second burst a region loses power for 20 s.

| Minute | p99 (s) | Target |
|---|---|---|
| No fault | **5.3** | 3.3 |
| With the power loss | **8.5** | 4.0 |

Overall p50 was 3.2 s, and the maximum 14.1 s. The slowest payments are those whose clients fail over, which `load` sends to a single node. A node used 0.84 core, sent 31 Mbit/s, and took at most 1 GB.

### 32 nodes at `b85e65b`

Commit `b85e65b`, with a million accounts and a 2-core VM per node. A region is killed 1 s into the second burst. Each position in a list is one set of VMs, on which the builds took turns. Resources are per node.

| Build | p50 (s) | p99 without a fault | Target | p99 with the kill | Target | Cores | Mbit/s sent |
|---|---|---|---|---|---|---|---|
| `9d47542` | 3.2, 3.3, 3.2 | 4.3, 4.1, 3.9 | | 7.3, 5.8, 5.7 | | 0.28 | 20 |
| `delay_bound` | 2.8, 2.8, 2.8 | **3.7, 4.1, 3.6** | 2.8 | **4.3, 5.9, 5.4** | 3.2 | 0.53 | 27 |
| `vote_bound` | 1.6, 1.5 | **3.7, 2.6** | 1.5 | **5.7, 4.3** | 2.0 | 0.54 | 27 |
| `certificate` | 1.1, 1.2 | 1.7, 2.4 | | 3.1, 3.5 | | 0.54 | 27 |

A payment takes 40 µs of CPU time per node, against 22 µs. Beside a 25% attacker, in one run of a minute each, the target is 6 s:

| p50, p99 (s) | `withhold` | `combined` |
|---|---|---|
| `9d47542` | 3.6, 7.6 | 4.8, 9.1 |
| `delay_bound` | 2.9, **9.5** (no history check) | 3.4, **7.5** |

### Slow links at `b85e65b`

Twelve nodes and a constant load of 4,000/s share one 8-core VM. Every link has a delay of 1.8 s. Lists are three VMs.

```sh
scripts/measure_latency.py BINARY slow-links --seconds 45    # or slow-links-withhold
```

| Attacker | Build | p50 (s) | p99 (s) | Target | Cores (target 0.25) |
|---|---|---|---|---|---|
| None | `9d47542` | 19.0, 18.7, 23.3 | 32.6, 25.2, 34.2 | | 0.17, 0.15, 0.13 |
| | `b85e65b` | 13.4, 13.1, 13.3 | **15.9, 16.1, 15.4** | 15 | **0.29**, 0.22, 0.23 |
| `withhold`, 25% | `9d47542` | 24.1, 26.2, 25.0 | 34.3, 42.2, 41.4 | | 0.17, 0.14, 0.12 |
| | `b85e65b` | 16.8, 16.8, 17.1 | **26.2, 27.5**, 22.8 | 25 | **0.29**, 0.22, 0.25 |

## The first builds of block version 4

Release builds on loopback, on a quiet VM with 32 virtual cores (AMD EPYC **without AVX-512 IFMA**). Builds alternate, and lists are three runs in their order.
Latency runs from the scheduled submission to the final outcome. A figure that misses its target is bold. Every history passed its check, and nothing stayed pending.
The attackers on fast links, more than 32 nodes, and saturation are not measured on the current design.

### A region is killed

Four regions have round trips of 30 to 278 ms. The load is 10,000 transfers/s from a million accounts, and 30,000/s for 5 s. A quarter of the nodes is killed 1 s into that burst.
A run lasts at most a minute, so its p99 is that of its worst minute. The targets are 3.2 s at the default [finality level](../docs/protocol.md#f-final), `delay_bound`, and 2.0 s at `vote_bound`.

```sh
scripts/measure_latency.py BINARY region-killed --nodes 8 --seconds 45 --interval-seconds 15 --finality-level LEVEL
scripts/measure_latency.py BINARY region-killed --seconds 60 --finality-level LEVEL
```

Eight nodes and the load share 18 cores, while the slow-link runs below use the others. The levels are those of `e3b5178`. Resources are per node.

| 8 nodes | p50 (s) | p99 (s) | p99 of the first 15 s | Cores | Mbit/s sent | Largest node (MB) |
|---|---|---|---|---|---|---|
| `9d47542` | 2.87, 2.87, 2.89 | **4.2, 4.3, 4.8** | 3.20, 3.13, 3.13 | 0.27 to 0.30 | 17 | 474 to 482 |
| `delay_bound` | 2.73, 2.63, 2.70 | **9.3, 4.5, 4.9** | 2.99, 3.15, 2.90 | 0.78 to 0.90 | 21 | 742 to 808 |
| `vote_bound` | 1.81, 1.59, 1.53 | **11.4** †, **3.3, 3.6** | 1.83, 1.74, 1.73 | 0.82 to 0.87 | 20 to 21 | 712 to 767 |
| `certificate` | 1.18, 1.12, 1.34 | 5.0, 2.6, 8.5 † | 1.70, 1.27, 1.36 | 0.88 to 1.00 | 20 to 21 | 721 to 773 |

**A transfer costs three times the CPU time of `9d47542`:** 56 to 70 µs per node, against 19 to 22. Thus 32 nodes saturate the VM, and the next table shows an overload. Its levels are those of `a5d59c7`.

| 32 nodes | p50 (s) | p99 (s) | Cores | Mbit/s sent | Largest node (MB) |
|---|---|---|---|---|---|
| `9d47542` | 3.36, 3.31, 3.28 | **7.6, 10.4, 6.5** | 0.30 to 0.31 | 17 | 533 to 544 |
| `delay_bound` | 3.90, 3.83, 3.54 | **13.8** †, **16.5, 10.5** | 0.82 to 0.87 | 21 | 883 to 902 |
| `vote_bound` | 6.84, 4.74, 3.69 | **18.8** †, **21.4** †, **13.2** † | 0.81 to 0.87 | 20 to 22 | 876 to 892 |
| `certificate`, one run | 1.57 | 7.3 | 0.88 | 22 | 764 |
| `delay_bound` at `e3b5178`, one run | 3.98 | **17.2** † | 0.80 | 27 | 915 |

† Nodes refused submissions as `overloaded`.

### Slow links

Twelve nodes share 7 cores with the load, which is 4,000 transfers/s. Every link has a delay of 1.8 s, and the level is `delay_bound`. The attacker has 25% of the hash rate.

```sh
scripts/measure_latency.py BINARY slow-links --seconds 45 --interval-seconds 15    # or slow-links-withhold
```

| Case | Build | p50 (s) | p99 (s) | Target | p99 of the last 15 s | Cores | Mbit/s sent | Largest node (MB) |
|---|---|---|---|---|---|---|---|---|
| No attacker | `9d47542` | 19.1, 21.2, 20.6 | **30.2, 34.0, 36.3** | 15 | 20.3, 21.3, 22.0 | 0.16 to 0.18 | 8 | 358 to 379 |
| | `e3b5178` | 14.7, 15.3, 14.7 | **21.8, 27.4, 25.0** | 15 | 17.2, 17.2, 16.6 | **0.32 to 0.35** | 10 | 473 to 488 |
| `withhold` | `9d47542` | 26.4, 29.0, 32.4 | **42.4, 39.3, 43.7** | 25 | 30.2, 30.2, 33.8 | 0.15 to 0.19 | 8 to 9 | 375 to 400 |
| | `e3b5178` | 19.1, 20.4, 18.5 | **27.9, 34.8, 27.7** | 25 | 26.1, 22.5, 21.4 | **0.32 to 0.35** | 11 | 494 to 517 |

The target for CPU time at this rate is 0.25 core.

## The design of `9d47542`

All figures below are those of **the design of `9d47542`** or an earlier one, without payment ids, pipelined votes or the state on disk. They understate today's CPU time and memory.

Nodes run with default settings in four regions, with an MTU of 1,500 and CUBIC as the system's default. The round trip is 30 ms within a region,
and 30, 90, 110, 160, 200 or 250 ms between two. The load machine has no added delay or loss.

The load is 4,000 transfers/s, and 12,000/s for 5 s of each minute, from a million accounts of 300 brokers, of which five send half. Its transfers carry no
guard. Latency runs
from the scheduled submission to the final outcome at the sender's node. Each row is one run, and a figure that misses its target is bold. Unless
stated otherwise, nothing stayed pending, the history had no violation, and every `risk` was at most 1e-9.

```sh
options="--nodes 800 --account-count 1000000 --hosts $(seq -s, -f 'host%g' 0 99) --data-directory devnet \
    --set storage.retained_heights=200"
nilvara devnet $options --host-index 17    # on each host, with its index
nilvara devnet $options                    # on the load machine
nilvara load --devnet devnet --wait-for-finality --rate 4000 --duration 10m --burst-rate 12000 \
    --conflict-share 0.002 --retry-share 0.002 --overdraft-share 0.001 --history history.jsonl --json
nilvara check-history history.jsonl --intact-disks
```

With `NILVARA_LOG_LEVEL=debug`, `scripts/block_spread.py` reads from the logs how long votes and blocks take to spread.

## 800 nodes

Commit `b7add70`, eight nodes per 5-core VM, with 0.5% loss each way on all links between VMs. The tunnels were not the limit: over eight minutes of the
first run, the VMs were 37 to 78% busy including steal time, at most 97% in any second, and none dropped a UDP packet for lack of buffer space.

| Case | Duration | p50 / p99 / maximum (s) | p99 at the recipient | Target |
|---|---|---|---|---|
| No fault; 2,805,506 transfers | 10 min | 3.35 / 4.14 / 5.67 | 4.12 | 5 |
| A region of 200 nodes loses power at a burst, and restarts 15 s later. Its clients fail over | 70 s | 3.61 / 6.28 / 7.23 | 6.30 | 8 |
| `--attacker-share 0.25 --attack combined` | 10 min | 4.35 / 11.73 / 19.48 | 11.73 | 15 |

Under `combined`, 58 of the 60 ten-second intervals had a p99 under 10 s. That genesis lets the attacker
[lead six heights in a row](800-nodes.md#the-165-s-under-combined), so a run of only a few minutes around that episode exceeds 15 s.

Twenty chains of eight dependent payments (`--payment-chains 20`) ran beside the first load. The slowest took 3.9, 4.7 and 5.1 s at spacings of 0, 50
and 200 ms.

| Per node, in the first run | Between bursts | Target | Whole run: mean / busiest |
|---|---|---|---|
| Cores | 0.138 | 0.15 | 0.148 / 0.217 |
| Mbit/s sent to peers, without IP headers | 9.4 | 10 | 10.4 / 26.4 |

The largest node used 409 MB, and 480 MB under attack, against a target of 500 MB.

## Links

A node needs 25 Mbit/s each way and a core. If no node has more, bursts queue for a few seconds. A node at 15 Mbit/s keeps up, but its own
clients wait during bursts. It slows the others only if the quorum needs it, and then [severely](lagging-leaders.md#what-remains) if its link is much slower.

Commit `b7add70`, 64 nodes, each on a 1-core VM. Caps and loss apply to the clients' traffic too. Loads last 55 to 130 s. Only the first four rows have bursts and a history check.

| Links | p50 / p99 (s) | Longest stall (s) | p99 is normal again within | Target |
|---|---|---|---|---|
| 1% loss | 3.02 / 3.60 | 0.8 | | p99 10 s |
| 25 Mbit/s per node | 3.39 / 7.57 | 2.1 | | p99 10 s |
| One region at 15 Mbit/s per node: the other nodes' clients | 2.99 / 3.56 | | | p99 6 s |
| The same run: all clients | 3.02 / 11.29 | 0.9 | | |
| A minute of 10% loss | p99 4.33 | 1.0 | 10 s | 45 s |
| A minute at 5 Mbit/s, which is less than the load | p99 64.55 | 3.4 | 30 s | 45 s |
| 25 Mbit/s, and a minute at 27,000/s | p99 57.41 | 5.2 | **About 55 s** | 45 s |

In the last row, a second generator adds 23,000/s to a steady 4,000/s, and then abandons what was refused. The figures are those of the steady load, which ended
60 s later with a p99 of 7.4 s in its last 10 s. During the overload 9,300 transfers/s became final at a node, and 7,000/s in the worst 10 s. That is 97% and 73% of the
highest rate measured on those links, 9,570/s at `5580e36`. The target is 80%. These runs lack the [limit per request](../docs/network.md#backpressure)
during an overload, whose effect is [measured only on 12 nodes](bugs/network-k50-slow-recovery-after-overload.md).

## Faults and attacks

Commit `b7add70`, 32 nodes, each on a 1-core VM, without loss. When a quarter of them is killed under load, p99 is 4.0 s (no history check). In the table, one
node attacks with 25% of the hash rate, under a load of 45 to 75 s. Runs this short
understate the tail; the [simulated campaign](../docs/attacks.md#the-campaign) is far longer. [Fault testing](../docs/fault-testing.md#results) has the recovery times.

| Attack | `silent` | `private-fork` | `withhold` | `balance` | `equivocate` | `bounce` | `censor` | `cold-block` | `combined` |
|---|---|---|---|---|---|---|---|---|---|
| p99 (s) | 3.8 | 5.0 † | 7.5 | 7.1 | 3.7 | 4.2 | 5.9 | 8.7 | 7.1 † |

† At `f9eb18e`, on 2-core VMs.

## Against the first release

On 32 such nodes without an attacker, in alternating runs of 40 s:

| Build | p99 (s) | Largest `risk` | Cores per node | Mbit/s sent |
|---|---|---|---|---|
| `9b2e6f3` | 8.61, 8.45, 8.32 | 1e-4 | 0.106, 0.101, 0.102 | 12.8, 12.9, 13.1 |
| `b7add70` | 3.46, 3.42, 3.37 | 6e-17 | 0.130, 0.129, 0.127 | 8.8, 9.0, 8.9 |

The first release uses a fifth less CPU time.

## Against the second release

One 32-core machine, three alternating runs per build, in their order. The loads have no history check.

```sh
scripts/measure-devnet --nodes 16 --regions -- --rate 4000 --burst-rate 12000 --duration 60s
nilvara fault-suite --nodes 32 --rate 4000 --scenario kill-all
```

| Figure | `c5a38ba` | `a1b0292` |
|---|---|---|
| p99 (s) | 3.19, 3.25, 3.14 | 3.19, 3.23, 3.12 |
| CPU time per transfer and node (µs) | 28.6, 32.7, 29.5 | 31.9, 29.9, 35.5 |
| p99 with `--attacker-share 0.25 --attack withhold` (s) | 7.7, 8.2, 8.7 | 6.8, 7.4, 7.8 |
| CPU time with that attacker (µs) | 31.0, 29.0, 30.1 | 31.3, 30.9, 33.7 |
| Recovery in `kill-all` (s) | 6.1, 6.0, 6.1 | 5.6, 6.0, 6.1 |

All ranges overlap, and no submission was refused in the first four rows. The median CPU time is 8% higher, and 4% with the attacker.

## Other profiles

With `devnet --nodes 12 --regions --profile NAME` on one busy machine and `load --rate 200 --duration 6m`, p50 / p99 is 23.6 / 31.6 s on `one-block`, and 47.1 / 73.9 s on `k51`
(commit `cbaab48`, no history check). A transfer waits for the next 15 s block, and then for that block's votes.

## Larger networks and loads

Commit `0c29798`, on 6-core VMs with 0.5% loss. All nodes mine and sign. The second run has no history check.

| Nodes | Load | p50 / p99 (s) | Target | Cores per node | Mbit/s sent | Largest node |
|---|---|---|---|---|---|---|
| 2,000, eight per VM | The usual one, for 60 s | 3.51 / 4.40 | 6 | 0.194 | 13.2 | 421 MB |
| 800, four per VM | `--rate 40000`, for 180 s | 4.28 / 5.60 | 8 | 0.651 | 63.4 | 1,490 MB |

![Latency and CPU use by node count](../docs/scaling.svg)

The real points at 16 and 64 nodes are runs of 60 s at `f9eb18e`, and the others are at `0c29798`, all with 0.5% loss. The [simulated ones](../docs/simulator.md#results) have no bursts. Plot with
`scripts/plot_scaling.py docs/scaling.csv docs/scaling.svg`.

Eight nodes on one 2-core VM each, 1 ms apart, at `b7add70` with [all tuning](../docs/throughput.md#tuning-for-high-rates). Loads are constant for 40 s, without a history check:

| Offered per second | p99 (s) | Cores per node |
|---|---|---|
| 80,000 single | 3.7 | 0.91 |
| 100,000 single | 4.6 | 1.04 |
| 120,000 and 160,000 single | Overloaded, at about 90,000/s | 1.23 |
| 400,000 batched | 3.5 | 0.59 |
| 600,000 batched | **8.9**, and rising | 0.85 |

At 100,000/s a transfer takes 10.8 µs per node. The targets of 160,000/s and 9 µs are **missed**.
