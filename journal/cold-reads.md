# Reads of records that no cache holds

## Problem

With 100 million accounts, nearly every payment reads two records from the disk. A read through `lsm-tree` and a pool of 16 threads took about 15 µs of CPU time although its block was in the page cache.
On real 2-core nodes, the woken readers also kept the consensus thread waiting for a core.

[The earlier guess](state-on-disk.md#the-store) was that the kernel dominates a read. `perf` put 6% there. 40% was the library's block cache, whose locks the threads share, and most of the rest searches in index and filter blocks.

## Options

| Option | Verdict |
|---|---|
| Pin the library's indexes and filters | Not built: 200 MB for each opened snapshot (computed), and every data block still passes through its cache |
| `io_uring` | Not built: it needs `unsafe`, and containers often forbid it |
| **An own index, and `posix_fadvise` for a whole batch before the first read** | Chosen. It uses unstable parts of the library, whose version is therefore pinned |
| **Load a small state whole** | Also chosen, up to about 2 million accounts. Until the first eviction, an absent key then costs no read either |

Keys start with a hash, so 24 bytes per block are enough of an index: 35 MB for 100 million accounts (computed). The last run's filters stay on disk, so an absent key costs a read like any other.
The block cache now serves only scans, and has 16 MB instead of 341.

## Measurements

`ledger_benchmark --payment-ids --currencies 1 --blocks 16 --transfers-per-block 30000 --accounts 4000000 --cache-bytes 300000000`, one run each on a shared VM. A payment has about 1.35 reads (computed).

| Version | Elapsed µs per payment | Threads | Resident MB |
|---|---|---|---|
| The pool, from the page cache | 3.0 | 16 | 705 |
| Own index, from the page cache | 7.0 | 1 | 573 |
| Own index, with `--cold` | 13.6 | 1 | 573 |

One caller is thus slower than 16 threads on idle cores, for a third of their CPU time. Verifier threads read a payload's accounts in parallel before its execution, and a restart uses four threads.

## Restart

`scripts/measure_restart.py` at `3f25f00`: one real node on two cores of a quiet Zen 3 VM, 100 million accounts, 10,000 payments/s from uniform senders, and the state evicted from the page cache every second. The node is killed 120 heights after a snapshot.
A third run failed in the script, which listed a deleted directory. The earlier version was not run on this VM.

| Payments since the snapshot | Answers after, s | Ready after, s | CPU under load, µs per payment | Peak resident MB |
|---|---|---|---|---|
| 319,000; 300,000 | 6.4; 7.2 | 10.4; 11.2 | 72; 75 | 636; 561 |

The loads lasted about a minute, so the cache was not full. A lone node's heights take 0.26 s. At a large network's 0.6 s, the replay has 720,000 payments, and the node would be ready after about 20 s (computed).
A durable checkpoint between the snapshots would bound that.
