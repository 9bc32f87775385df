# Building during the prepare quorum

## Problem

In a burst, a height on 800 nodes took 1.0 to 1.2 s, and p99 is about the age plus two heights. The build and the fetch of transactions that gossip has not delivered yet take a third of that.
Both grow with the block, and a longer height makes a larger block. A leader could [build early](throughput.md), but did so only from 12 MiB on, because [a lower threshold had gained nothing](lost-region.md#not-adopted-and-wrong-guesses).

## Cause

The guess was that applying a final block discards the early payload. It does not. Every signer checks each new tip for omitted transactions (rule L7), by building a payload of one transaction.
On the next leader that check ran between the early build and its use, and replaced it. Only a backlog of over one block skips that build, which is why the saturated benchmark had gained.
The leader now reads the answer from its early payload.

## Measurements

Real processes: 28 nodes in four regions with 0.5% loss, on one quiet 32-core AMD EPYC VM without IFMA, which the bursts saturate. The variants took turns three times, with switches that were not committed.

    scripts/measure_latency.py BINARY regions --nodes 28 --seconds 36 --interval-seconds 12 --burst-interval 12s --loss 0.5% --settle-seconds 2 --no-history

| The early build starts | p50 (s) | p99 (s) | Mean build on the path (ms) | Mean payload spread (ms) | Early payloads used |
|---|---|---|---|---|---|
| From 12 MiB, and so never | 5.18, 3.28, 3.58 | 7.7, 4.5, 5.3 | 171, 72, 85 | 324, 129, 187 | |
| From 1 MiB, once the parent is executed | 3.38, 3.25, 3.24 | 4.9, 4.8, 5.5 | 20, 24, 43 | 123, 118, 126 | 103 of 114 |
| From 1 MiB, once a third has prepared the parent | 3.29, 3.21, 3.25 | 4.7, 5.0, 4.5 | 30, 37, 30 | 137, 130, 111 | 94 of 105 |

The host withheld CPU time in the first run. The build and the median gain in every run, but the gain of p99 is within the noise: the slowest payments wait 1.0 to 2.1 s for a proposal in all variants.

The last row landed first, with a threshold of 1.5 MiB and the former limit of 1 s on an early payload's age. A trace then showed its cost on a fast machine: the payload waited 0.1 s for votes, to save a build of 25 ms.
So it is now built again once it has waited twice its build time, and the threshold is 2 MiB, or 8,192 payments. Three turns each, on a later commit with a faster ledger:

| | 26 nodes as above: p50 (s) | p99 (s) | 8 nodes at a constant 30,000/s: p50 (s) | Mean wait and build (ms) |
|---|---|---|---|---|
| Never early | 4.29, 3.04, 3.00 | 6.4, 4.1, 4.1 | | |
| 1.5 MiB, for up to 1 s | 3.30, 2.91, 2.93 | 5.0, 3.6, 3.9 | 2.64, 2.66, 2.64 | 311, 300, 339 |
| **2 MiB, for twice the build time** | 3.27, 2.84, 3.20 | 4.5, 3.6, 4.6 | 2.55, 2.52, 2.55 | 207, 194, 195 |

The host again withheld CPU time in the very first run, and the bursts of that VM do not separate the last two rows. The eight nodes ran with priority on a shared machine with IFMA, where the limit on the age gains 0.1 s.
Starting at a third of the prepares was kept because such a payload is newer and rarely has the wrong parent. Its own gain is not established.

## Examined, and left alone

- **The network thread** takes a quarter of a core at 30,000/s, with a flat profile: the kernel 22%, the item cache 17%, the allocator 7%, SHA-256 5%, and matching a payload's keys 3%. Prefetching more cache entries could save about 1% of a node (estimated).
- **The fetch of missing transactions** takes 7 ms on idle cores without loss, and 0.15 to 0.6 s on saturated ones, where gossip is late for up to a tenth of a block. An early payload is older, and so shortens it. Nothing else was tried.
- **A restarted region's 17 s of `syncing`.** In the logs of 800 nodes, about 10 s is the download and replay of 35 large blocks, 3 s that of the blocks since, and 4 s the hold of rule F4. Sync verifies no transaction's signature, so there was no cheap step to remove.
