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

## Two cores for a block

Real nodes of two builds ran side by side in one network, which also shows that their state roots agree. Eight nodes on a quiet 32-core Zen 3 VM took 30,000 payments/s from a million accounts, in three runs with two nodes per build.
Figures are the ranges of µs per payment. "Short-lived" is the hasher and the ledger's helper threads.

| Build | Node | Ledger's thread | Short-lived | Payment index | Verifier | Network |
|---|---|---|---|---|---|---|
| `7e24b445` | 34.9 to 37.4 | 7.3 to 8.1 | 3.8 to 4.1 | 1.7 to 1.9 | 13.1 to 13.9 | 5.7 to 6.5 |
| `b4630a99` | 33.2 to 35.8 | 6.4 to 6.9 | 3.9 to 4.3 | 1.0 to 1.1 | 13.0 to 13.8 | 5.7 to 6.5 |
| The same, `codegen-units = 1` | 32.5 to 34.7 | 6.1 to 6.8 | 3.7 to 4.1 | 0.9 to 1.0 | 12.9 to 13.8 | 5.5 to 6.1 |
| The same, `MIMALLOC_ALLOW_THP=2` | 31.7 to 34.1 | 5.9 to 6.4 | 3.7 to 4.1 | 0.9 to 1.0 | 13.0 to 14.0 | 5.2 to 5.8 |

Three 6-core nodes settled 113,000, 109,000 and 118,000/s before, and 120,000, 118,000 and 122,000/s after. Four 2-core nodes settled 47,000, 82,000 and 79,000/s before, and 93,000, 83,000 and 73,000/s after, which is within the noise.

`ledger_benchmark` as above separates the ledger's changes. The three builds ran at the same time, three times, on the shared VM. Figures are median µs per payment.

| Version | Admit | Build | Check | Finalize |
|---|---|---|---|---|
| `7e24b445` | 2.43 | 3.12 | 3.50 | 1.68 |
| Independent parts on a second thread | 2.40 | 2.86 | 2.78 | 1.36 |
| Also all prefetches of a step in one loop | 2.50 | 3.10 | 2.96 | 1.39 |

| Change | Result |
|---|---|
| From 2,048 transactions, the transactions root overlaps the execution, the mempool's updates those of the tip, and the write batch the cache | Kept. It moves about 1 µs off the thread, and saves no CPU time |
| The index takes the last three final payloads from memory | Kept. It saves 0.8 µs of reading, decoding and hashing |
| The keystream is added with VAES, without the `aes` crate's copies | Kept. The short-lived threads stayed equal although they took over that 1 µs. On Zen 5, where the crate has 512-bit vectors, its share of the profile did not change. The compiler had serialized the eight vectors behind a branch; the fix for that was not timed alone |
| A batch is written without cloning its records | Kept, and not timed alone |
| All prefetches of a step in one loop | Reverted. `perf` put 80% of three hot functions on their prefetch instructions, so we guessed that a lock or hash between two of them keeps their page walks from overlapping. The samples only moved to other functions |
| Huge pages | Still off. They save 5% for 60 MB, but their effect on a burst's latency on VMs that get memory from the host lazily is not measured |
| One codegen unit | Not adopted for 2%. The `production` profile has it |
| Hashing several blocks' changes together | Not built. `load` draws recipients uniformly, so few changes would cancel |
| Parallel execution | Not built. Execution up to the verdict is about 2 of the thread's 6.5 µs, and the target node's second core is busy in a burst |

### Against the last release

`scripts/measure_throughput.py` with new seeds, alternately on a 32-core VM without IFMA. The host was busy: the VM's cores waited for it as listed, so only the second run of `b89b1c64` and the third of `9d47542` are nearly undisturbed.

| Build | Waiting for the host, core-seconds | 2 cores, per second | 6 cores, per second |
|---|---|---|---|
| `9d47542` | 245; 61; 1 | 58,000; 79,000; 114,000 | 103,000; 145,000; 134,000 |
| `b89b1c64` | 607; 4; 11 | 58,000; 86,000; 70,000 | 57,000; 139,000; 106,000 |

In the first 6-core run of `b89b1c64`, the load generator lagged by 16 s. These runs recorded no history. One that did, of 1.2 million payments offered at 60,000/s on 2 cores, passed its check. It settled 31,000/s, with a lagging generator too.

## What stands in the way

[A later entry](flat-records.md) continues from here. The aims of 4 µs on the thread, 120,000/s on two cores and 250,000/s on six are missed.

- Two cores allow 16.7 µs per payment. Without IFMA, signatures take 9 in full batches, which leaves 7.7 for work that takes 16.
- Six cores allow 24 µs, against 30. Before that, the ledger's thread limits them to 150,000/s at 6.7 µs, and the network thread to 260,000/s at 3.8 (computed).
  A block's building, spreading, execution, fsync and votes are also in series. The next step would be a mempool with its own thread, and then pipelined heights.
- The thread's profile is flat, and mostly waits for memory.
