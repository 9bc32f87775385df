# Storage: a log with a watermark, and an index of merged runs

## Problem

A node syncs before each signature and each finality report, so the write path is part of the finality latency. It
must also find any of 100 million transactions by lane and sequence number, and the blocks of an account, with flat
memory and a restart within 10 s. The budget for the index was about 1 µs of CPU per transaction and 50 MB.

## Torn write or corruption

A damaged last group looks the same whether power failed before its sync or the disk damaged it afterwards. Dropping
it is right in the first case. In the second it forgets a signature or a final block.

| Option | Result |
|---|---|
| Truncate at the first bad checksum | Loses synced data silently. With this rule the bit-flip test fails |
| Report corruption if a valid record follows | Not built. Unsynced pages reach the disk in any order, so it refuses healthy disks, and it cannot detect truncation |
| Sync the data, then sync a length | Not built. Exact, but two syncs per commit |
| Write the length after the sync, and let the next sync carry it | Chosen. One sync per commit, confirmed with `strace` |

The length has two slots in separate disk blocks, so a torn slot leaves the previous length. What remains undetected is
power loss before the last length reaches the disk together with damage to that same commit.

Groups end in a commit record because a signing state must not survive without the blocks that it refers to.
Checksums cover 1 KiB pages instead of whole records, so one transaction, one header or a byte range is verified
without reading a block of several megabytes. That costs 0.4% of the space.

Key generation leaves a `new-key` marker, which the first start moves into the log and deletes. A permanent marker
would say "never signed" after the loss of the log, which is the one case where the node must not believe that.

## The index

Real processes on a shared 32-core AMD EPYC VM with ext4, at a load average of 38 to 74, so all times are inflated.
The page cache was warm. 8 million single transfers in blocks of 8,000, over a million accounts of which seven send a
quarter. Three alternating runs each, all listed. Every transaction look-up's answer is checked.

    cargo run --release -p nilvara-storage --example storage_benchmark
    cargo run --release -p nilvara-storage --example storage_benchmark -- --max-index-level 0
    cargo run --release -p nilvara-storage --example fjall_benchmark --features fjall-benchmark

| | Merged runs (chosen) | Unmerged runs | fjall 3.1 |
|---|---|---|---|
| Writer CPU per transaction, µs | 0.69, 0.56, 0.41 | 0.62, 0.39, 0.34 | 3.1, 3.2, 3.4 |
| Background CPU per transaction, µs | 1.25, 1.17, 1.02 | 0.81, 0.63, 0.97 | 6.6, 6.3, 6.7 |
| Bytes written per transaction | 265 | 223 | 304, 296, 300 |
| Find a recent one, p50, µs | 6.2, 4.7, 5.8 | 5.4, 3.9, 5.6 | 2.7, 2.2, 2.0 |
| Find any, p50, µs | 33, 28, 30 | 95, 72, 97 | 305, 228, 195 |
| Find an absent one, p50, µs | 28, 30, 30 | 161, 151, 117 | 307, 221, 169 |
| Peak process memory, MiB | 41, 37, 37 | 39, 59, 49 | 139, 136, 127 |

The first two columns include the block log, its syncs, the account entries, and reading and decoding the transaction
found. The fjall column is the transaction index alone, without syncs. It had a 16 MiB cache and a 16 MiB memtable to
approach the memory budget, and default settings otherwise; a larger cache was not tried.

The first plan was one sorted file per segment. Unmerged runs stand in for it, at about two files per segment. A miss
costs about 3.5 µs per file, which at 100 million transfers (270 segments) would be about 1 ms (computed), and it keeps
growing. Merging eight runs at a time costs about 0.3 µs and 42 written bytes per transaction by itself, and makes a
miss five times faster already at 8 million.

Hashes are uniform, so interpolation finds a page without a filter or fence pointers in memory. The hash is keyed
because senders choose their keys and could otherwise skew the distribution.

A Bloom filter per block was the first plan for accounts, and was not built: a statement would read 43,200 filters per
day of history. Account entries in the same runs take up to 32 more bytes per transfer, but answer with one search per
run and need no second mechanism.

## At scale

One run each, on the same loaded machine, with `--block-count 12500` and with
`--block-count 100 --transactions-per-block 80000`.

| | 100 million, blocks of 8,000 | 8 million, blocks of 80,000 |
|---|---|---|
| Append and commit a block, p50 / p99, ms | 6.1 / 19.6 | 36 / 127 |
| Commit a signing state, p50 / p99, ms | 0.26 / 0.77 | 0.28 / 0.81 |
| Writer + background CPU per transaction, µs | 0.55 + 1.34 | 0.36 + 1.03 |
| Find a recent one / any, p50, µs | 5 / 87 | 11 / 20 |
| Find an account's heights, p50, µs | 90 | 18 |
| Peak process memory, MiB | 70 | 101 |
| Reopen, ms | 141 | 64 |

In the six earlier runs of the store, a signing commit's p50 was 0.2 to 4.0 ms and its p99 up to 12.6 ms.

Both budgets are missed somewhat as measured. Background CPU is 1.0 to 1.3 µs; in a `perf` profile about a fifth of it
frees the payload, whose last reference the index holds in this benchmark. Peak memory covers the whole process. The
index's entries are limited to 8 MiB plus the queued blocks, but up to 16 decoded blocks wait in the queue during a
flush, and the benchmark writes as fast as it can. That share was not measured separately.

## Whether the tests can fail

Each of these changes made a test fail: ignoring the watermark, leaving a torn tail in the file, pruning a segment that
holds a block finalized in a later one, and accepting writes after a failure.

Power loss is tested by editing segment images, and a full disk by a file size limit. A failing `fdatasync`, a real
power cut and look-ups with a cold page cache are not covered by this crate's tests.
