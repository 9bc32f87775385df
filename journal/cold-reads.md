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

## On 8 GiB machines

Real processes of `970580cb`: four nodes, each on a VM with 2 cores and 8 GiB, in four regions with 0.5% loss. Uniform senders make 10,000 payments/s. Networks of a million and of 100 million accounts take turns on the same VMs, so each run begins with a restart.
Every payment became final. No history was checked, because `load` records none above 4 million accounts.

| Run | p99 with a million (s) | With 100 million (s) | µs of CPU time per payment | Peak resident MB |
|---|---|---|---|---|
| 60 s | 2.93 | 23.97 | 46; 83 | 630; 1,040 |
| 60 s | 2.99 | 3.07 | 42; 68 | 692; 684 |
| 60 s | 4.27 | 3.03 | 45; 74 | 726; 652 |
| 240 s, by minute | 2.90, 2.96, 2.90, 2.90 | 9.14, 4.06, 3.22, 3.01 | 48; 76 | 883; 1,494 |

The median rises by about 0.1 s. The tail depends on the disk, from which a node reads about 8,000 blocks a second while its page cache is cold: 4.8 GB in a first minute, and 7.2 GB in four.
In the first run, one VM's reads took about 10 ms each, against under 2 ms on the others. That node fell over 100 heights behind and refused its clients, who make the p99.
We did not isolate the first two minutes of the long run. They followed the other network's four minutes, and two of the VMs had 13% and 27% steal time around then.

A second network of four gave these:

| Step | Result |
|---|---|
| Loading the genesis, on the eight VMs | 220 to 330 s |
| Restart without load, after a clean stop | Answers after 0.5 s, and is ready after 5.9 s |
| SIGKILL under load, 120 heights after a snapshot, with the page cache dropped | Answers after 9.5, 12.3 and 18.5 s. Ready after 19.9, 25.4 and 41.3 s, against a target of 15 s |
| An empty node on 100 Mbit/s, without load | The snapshot of 5.04 GB takes that link 403 s. Stored after 451 s, and ready after 477 s, or 1.18 times the link's time |

Half of a restart under load is the replay. The node then syncs the 30 to 60 heights that it has missed, at about twice the chain's speed, and holds finality for `2Δ`. A lone node has nothing to sync, which is why it looked faster.

## Where the replay's time goes

`perf` on a lone node with 20 million accounts and a cold page cache, which replayed 306,000 payments: 55% is the kernel, nearly all of it for reads, and 12% the search in the block index. The hasher has 6%.
A replay of 720,000 payments reads 1.4 million blocks, so at about 10 µs of CPU time each, two cores need 7 s for the reads alone (computed).
A genesis with a shorter `snapshot_interval` gives that today. A local checkpoint between the snapshots, or reads sorted across many blocks, are not built.
