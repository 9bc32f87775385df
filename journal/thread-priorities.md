# Thread priorities and huge pages

**Problem.** In a burst on a saturated machine, the state's hasher, the indexes and the state's writer competed with the execution of the next block. A study proposed nice 19 for all three.
But an unprivileged thread cannot raise its priority again, look-ups by id wait for the payment index, and snapshot heights waited for the hasher's lock.

## What a nice value does

The share of one core beside a thread of nice 0, in one run of 2 s each:

| Nice | 5 | 10 | 19 | 19, in another session |
|---|---|---|---|---|
| Share | 25% | 10% | 2% | 50% |

So a nice value is a weight, and counts only within one autogroup, which is a session. A devnet's nodes share one, and there a node's background work also yields to the other nodes.
By `sched(7)`, a cgroup with the CPU controller confines it likewise; we did not test that. Leaving `SCHED_IDLE` needs the same privilege as lowering a nice value.

## The choice

A thread for which another may wait keeps a weight above its share of the node's work. Only work that can be abandoned or restarted goes lower.

| Work | Nice | If it falls behind |
|---|---|---|
| The hasher | 19 | It works on a copy of the commitment, and holds no lock. Three heights before a snapshot, or beyond 262,144 changes, a new thread of nice 0 replaces it. The ledger hashes what remains |
| The state's writer; flushes and merges of the payment index | 10 | Each needs under 3% of the node's time |
| Building a pack for the archive | 10 | With four packs waiting, or a short disk, it runs at nice 5. It needs 13% |
| The payment index's new blocks, and the log's index | 5, as the API | |

The first version had all of the store's threads at 10. We then measured the archive's share, which [short runs do not show](node-cpu.md#indexes-the-archive-and-mining), and changed that.

## Measurements

Five real nodes in four regions on three cores of a Zen 5 VM, at a load average of 80 to 90. The load was 10,000/s with a burst of 30,000/s, and a snapshot every 16 heights. Beside it the Rust SDK
sent 200 keyed payments/s, and a probe looked up a new id every 50 ms. Three seeds of 18 s, each with the variants side by side. No history was checked.

| Variant | p99 (s) | SDK p99 (s) | Look-up p99 (ms) | `unknown` | Slowest snapshot height, ms to its prepare |
|---|---|---|---|---|---|
| `4e2b396a` | 3.29, 4.83, 5.19 | 3.13, 4.15, 4.20 | 112, 205, 183 | 0 | 115, 200, 165 |
| **The first version, with huge pages** | 3.26, 4.33, 4.33 | 3.10, 3.54, 3.49 | 103, 168, 125 | 0 | 213, 137, 136 |
| The same, with the indexes and the writer at 19 | 3.78, 3.12, 4.73 | 3.54, 3.05, **6.62** | 284, 138, **1,021** | 0, 0, **4** | 52, 63, 177 |

So the study's variant does starve look-ups. Our own gain is within the noise of these runs, and we have no figure for the priorities without huge pages, except one run.
With six nodes, which the burst overloads, there was no gain: 9.0, 7.9, 9.1, 9.6 and 11.4 s against 7.1, 8.0, 9.7, 9.5 and 8.5 before. The run without huge pages had 7.2 s, beside the second pair.

## Huge pages

| Setup, one run each | Without | With |
|---|---|---|
| 128 nodes on 32 VMs, different seeds | 0.495 core, 1.21 GB | 0.439 core, 1.31 GB |
| One node for 240 s, with bursts and archiving, side by side | 32.2 µs per payment, 1,072 MB | 29.9 µs, 1,142 MB |
| Two nodes for 20 s, side by side, in two builds | 27.3 and 24.7 µs | 27.7 and 23.5 µs |

An idle node takes about 35 MB more. The two scripts that exhaust memory with look-ups peaked at 132 and 368 MiB, against a limit of 4 GiB.

On VMs that get memory from the host lazily, first touches take 4 to 11% of a growing node's CPU time, which offsets the gain in short runs. These did not help, or were not built:

- **A longer `MIMALLOC_PURGE_DELAY`.** The allocator returns all free memory every 80 s, however recently it was used. With 600 s, zeroing pages took 1.56 against 1.55% of 200 s.
- **Touching spare heap in the background.** On the VMs, execution in a node's first burst took 2.5 to 2.9 µs per payment, and in its third 2.6, so it would cost 400 MB for little.
- **Dropping the log's page cache,** so that its pages are reused. That would save about 1.5% on those VMs until memory is full (estimated), and make recent history cold everywhere.
