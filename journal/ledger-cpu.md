# The ledger's CPU time per payment

## Problem

With the state on disk, blocks of 30,000 payments took 250 to 450 ms on the ledger's thread for each of building, execution and finalization.
That exceeds the timeout of the second leader, so a burst caused rival blocks and stalls.

## Roofline

A C loop on the shared 32-core Zen 5 VM, in ns per random read:

| Memory | Each read depends on the last | Prefetched in groups of 64 |
|---|---|---|
| 32 MB | 187 | 8 |
| 512 MB | 465 | 34 |
| 512 MB in huge pages | 212 | 7 |

A new page costs 2.7 µs, and 7 to 13 µs per 4 KiB if the host has to supply it too.

So the thread's time was its number of dependent cache misses: the flat profile hid about 40 of them per payment (estimated). With all misses overlapped, the floor is about 3 µs (computed):
40 accesses at 25 ns, 0.5 µs of SHA-256 and BLAKE3, and 1.5 µs for rules, encodings and allocations.

## Design

Every look-up runs in steps over a batch of 128 payments, and each step prefetches the next: the slot, the entry, the record. That needs a hash table whose addresses follow from the hash, which `hashbrown`
does not expose. `ProbingTable` now serves the record cache, the overlay, the block's accounts, the window and the mempool. The prefetch instruction is the one `unsafe` line.

| Option | Why not |
|---|---|
| Execution on several cores | Not built. The target node has two, which a burst keeps busy, and half of the payments come from a few accounts |
| Reusing the selection for the check of omissions | Not needed: after the first step, that check never took 10 ms in the logs of a burst with a region killed |
| Records inline in the tables | Not built. It would save an allocation and a miss per record, under 1 µs, but a slot would take 136 bytes instead of 32 |
| Reporting finality before the mempool is cleaned | Not built. It saves 0.6 µs per payment, but a client could see a final payment among the pending ones |
| Huge pages | About 10% less in two pairs of runs. Off, because a fault then took 4 to 7 ms on this VM. `MIMALLOC_ALLOW_THP=2` turns them on |
| `MIMALLOC_PAGE_FULL_RETAIN=-1`, against the 0.5 µs in the allocator | No gain |

## Each change

`ledger_benchmark --payment-ids --currencies 1 --blocks 40 --transfers-per-block 30000`, one run each on the shared VM at a load average of 35 to 65. Times are µs per payment. "Check" includes
reverting the built payload and updating the mempool.

| Version (each includes the previous) | Admit | Build | Check | Finalize | State root over 8 tentative blocks, ms |
|---|---|---|---|---|---|
| `dbbc2fc`, two runs | 3.0, 3.3 | 3.3, 3.7 | 3.7, 4.3 | 4.0, 4.9 | 861, 815 |
| Prefetching; no B-trees for batches; a small state loaded whole; the root hashed ahead | 1.7 | 2.3 | 2.5 | 2.8 | 241 |
| Leaves split in the background, and far less often; two runs | 1.6, 1.8 | 2.1, 2.4 | 2.4, 2.6 | 1.2, 1.3 | 10, with 4 million accounts |

The parts of the second row were not timed apart. On three real nodes at 30,000/s, that row took the ledger's thread from 19.3 to 5.7 µs, and the node from 48 to 23 µs, of which 7.6 were reads of a state that fits in the cache.

**Splits.** After that step, half of the hasher's time went into splits, each of which reads and hashes 25,000 records. The cause was the window: a block's ids were one group, so up to 1.5 MB landed in one leaf. Each part is now
its own group, and a small state starts with 256 leaves. A split runs without a lock on the records. The leaf's hash shows whether a block has interfered, and a later one then tries again. The hasher fell from 4.1 to 1.5 µs per payment (`perf`, real nodes, at 30,000 and 60,000/s).

**The state root.** The commitment used to cover the final records, so a snapshot height hashed every tentative block on the critical path, and finalization hashed them again. From three heights before, it now follows the active branch in the background.
The block's own changes are divided among the cores by leaf.

**The expansion.** On a Zen 3, about 8 of 35 µs belonged to no lasting thread, which leaves the hasher. Without AVX-512, `blake3` computes its extended output one block at a time. A record now expands by AES-256 in counter mode under its BLAKE3 hash, as Bitcoin's MuHash does with ChaCha20.
LtHash needs a random oracle, which this is if AES is an ideal cipher. Nobody chooses a key, so related-key attacks do not apply.
With AVX-512 that is slower: 0.50 against 0.39 µs per record.

**Answering early.** A verdict and a proposal need only the results. Encoding the accounts and updating the overlay, about a third of the execution's profile, now follow the answer, except at a snapshot height. The thread's total is unchanged.

**Page faults.** The allocator returned freed memory after 4 s, so each burst faulted it in again. With 80 s, a node had 25,800 faults in a minute with two bursts instead of 56,900, and 562 MB instead of 540 (one pair, side by side).

Not timed by themselves: a cache of the last window keys, which saves three of five hashes, and one batch of admissions per 100 ms while blocks occupy the thread.

## Real nodes

Pinned to cores of a quiet 32-core Zen 3 VM without AVX-512, a million accounts, 20 s, `scripts/measure_throughput.py`. Three alternating runs; "after" is `64d7b7d`, which predates AES.

| Nodes, cores each, offered per second | Figure | `dbbc2fc` | After |
|---|---|---|---|
| 4, 2, 30,000 | Ledger's thread, µs | 16.4, 13.7, 14.3 | 6.5, 6.3, 6.1 |
| | Node, µs | 54.5, 48.0, 49.4 | 36.8, 35.1, 34.9 |
| | p99, s | 3.53, 3.52, 3.06 | 2.51, 2.47, 2.47 |
| | Resident MB | 939, 902, 912 | 791, 792, 789 |
| 4, 2, 120,000 | Outcomes per second | 32,000, 40,000, 45,000 | 61,000, 66,000, 60,000 |
| 3, 6, 250,000 | Outcomes per second | 47,000, 48,000, 46,000 | 100,000, 100,000, 103,000 |

`3f25f00` also has AES, the early proposal, and other changes to the network and the consensus. On the same kind of VM, four 2-core nodes settled 75,000, 73,000 and 76,000 of an offered 120,000/s, at 27 to 29 µs each.
Eight nodes at 10,000/s, with a region killed in a burst of 30,000/s (`scripts/measure_latency.py BINARY region-killed --nodes 8 --seconds 45 --interval-seconds 15 --no-history`), in three alternating runs:

| Figure | `dbbc2fc` | `3f25f00` |
|---|---|---|
| p99, s | 4.11, 4.71, 5.70 | 3.08, 3.15, 3.37 |
| p99 of the worst 15 s | 4.28, 4.83, 6.08 | 3.31, 3.27, 3.49 |
| Longest stall, s | 1.3, 2.4, 3.4 | 0.5, 0.9, 0.8 |
| Cores per node | 0.90, 0.82, 0.87 | 0.49, 0.48, 0.51 |

The first step alone had a p99 of 3.15 s and a stall of 0.8 s, in one run on the shared VM.

## What stands in the way

The aims of 4 µs on the thread, 120,000/s on two cores and 250,000/s on six are missed.

- Two cores allow 16.7 µs per payment. Signatures take 9.6 without IFMA, the ledger's thread 7, the network thread 4.4, and the API and the index 3.
- Six cores are not the limit. A block has at most 98,304 payments, and its building, spreading, execution, fsync and votes are in series, about 1 s. The thread alone, at 8.5 µs in overload, allows 118,000/s.
  The next step would be a mempool with its own thread, and then pipelined heights.
- The thread's profile is flat again: SHA-256 and the allocator have 8% each.
