# The payment index

## Problem

The ledger remembers a payment id for 256 blocks. A client looks its ids up before it signs, so some node must know every older outcome, also after pruning, and
must never say `not_found` when it does not know. One account makes 10,000 payments/s, and each needs a negative look-up.

The first version, in the next three sections, used fjall. [The second](#sorted-tables-of-pointers) replaced it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Store | The log's own index, whose 16-byte entries point into blocks; fjall | fjall. An answer must outlive its block, and a negative look-up needs filters. The price is CPU time, below |
| Keyspaces | One per kind of entry; one for all | One. fjall flushes keyspaces separately and does not sync the journal first, so a power loss could leave counts ahead of the covered ranges |
| Which blocks | Stored ones, filtered on reading; only reported ones | Reported ones. Each block publishes a snapshot, and a look-up uses the one at the ledger's height, so both count the same blocks |
| An id's entry | A blind write per outcome, found by a range scan; one answer per id | One answer. A range scan cannot use the filters: 49 µs against 12 µs for an absent key. The writer pays one negative read |
| Order | Ascending heights only; any order | Any. "First terminal outcome, else the latest" commutes, so a new index starts at the final height and fills the gap later |
| Completeness | The hash chain; counts | Counts. The index derives from verified blocks, so it can lack entries but not have false ones. Outcomes that are not the answer stay under a longer key, and a test recomputes the chain from them |
| Transfers without a reference | Indexed; skipped | Skipped, unless they have a guard. They identify no payment, and halve the bytes |

## Measurements

`cargo run --release -p nilvara-index --example index_benchmark`, with 10 million payments in blocks of 4,096. One run each, concurrently, on a 32-core VM
at a load average of 30 to 100, so the CPU times include cache and hyperthread contention. The cache has 32 MiB, and each process peaked at 144 to 195 MB.

| Payments | Index thread, µs | Compaction, µs | Bytes | Id present / absent, µs | Reference present / absent, µs |
|---|---|---|---|---|---|
| One account, batches of 256 | 17.0 | 15.5 | 118 | 38 / 12 | 50 / 49 |
| The same, without references | 12.5 | 6.6 | 56 | 38 / 10 | |
| 100,000 accounts, batches of 1 | 24.3 | 33.3 | 206 | 44 / 7 | 64 / 62 |
| 100,000 accounts, plain, without references | 7.0 | 1.6 | 3 | | |

So one thread answers about 80,000 absent or 26,000 present random ids per second. 100 million payments were not measured.

Each setting alone, with 4 million payments of the first kind, at a load average of 40:

| Setting | Index thread, µs | Compaction, µs | Peak MB |
|---|---|---|---|
| A memtable of 16 MiB, tables of 64 MiB, level ratio 10 | 12.7 | 15.7 | 194 |
| Sorting each block's entries first | 12.2 | 14.8 | 161 |
| Tables of 8 MiB, ratio 5, sorted | 12.7 | 13.3 | 129 |
| A memtable of 64 MiB, sorted | 13.5 | 8.0 | 279 |
| 32 MiB, tables of 16 MiB, ratio 6, six tables in level 0, sorted | 13.3 | 8.3 | 183 |

We took the last row with four tables in level 0, because six slowed a reference look-up from 44 to 61 µs, and without sorting. With 10 million payments compaction fell from
28.7 to 15.5 µs, together with the change to the node's allocator and to no compression.

Four real nodes (dev profile, load average 90) finalized all 350,208 payments of a load of 10,000/s in batches of 256, nearly all from one account, at a p99 of 2.64 s and 0.29 cores per node.
During it, a look-up of one id took 1.1 ms at the median, as `/v1/status` did, but 170 ms at p99 against 7.5 ms, because it waits for the low-priority thread. None of 776
answered `unknown`. A request of 4,096 ids took 23 ms if they were absent, and 65 ms with 3.3 MB of JSON if they were final.

## What failed

A test that deletes, truncates and flips each file found three faults that we had assumed the library excludes:

- Without its journal, fjall restarts the sequence numbers. Plain reads saw the covered ranges, and snapshots saw no entries: a wrong `not_found`. Opening now compares the two.
- No checksum covers a batch's sequence number in the journal, so one flipped bit made the entries and the covered ranges disagree. A ring of commit numbers detects that.
- A damaged manifest panics, which aborts a release build. At first a file counted the attempts to open, and the fourth start rebuilt. The library stores a checksum of each manifest and never reads it, so opening now verifies it, and the test allows no panic but the journal's debug assertions. The count remains for unforeseen ones.

A new journal is also a sparse file of 64 MiB, which filled small volumes when copied, and decoding whole blocks broke the API's memory test.

## Sorted tables of pointers

The first version was a node's largest cost, never shrank, and closed on a nearly full disk. A node whose peers had all pruned an account's blocks answered `unknown` for good.

| Option | Verdict |
|---|---|
| fjall for the served and looked-up accounts only | Cheap, but a broker that fails over waits until the new node has fetched its whole history, from the node that has just failed. Rejected on paper |
| fjall with ingested tables and no journal | Its compaction alone took 7 to 33 µs per payment. Not built |
| More entries in the log's index | No filters, no locality by account, and it ends with pruning. Not built |
| **Own immutable tables of 16-byte keys that point to transactions** | Chosen. Indexing every account is cheap enough to be the default, and only a node that prunes copies the transactions |

Entries are only added, so tables merge in any order, and a block needs no read. There is no journal: a manifest lists tables together with their coverage. That removed the three workarounds above.

### Fetching an account

The outcome chain had one link per payment, over its id, height, outcome and content hash. A peer could then not prove a transaction id, a position or a reference. A link now has the batch's digest, location and
rejections, so the batch itself is the record, and the ledger hashes once per batch instead of twice per payment. Only the block's hash remains unproven, and reads null.

Fetching newest first would verify each page alone, but the peer would need the chain's hash at each page, and so a read per sender and block. We fetch oldest first, and limit a peer by the ledger's count and by time.

That time was at first 3 s and 2 ms for each of the account's payments, which a liar could use up by sending almost nothing: 33 minutes for a million. Racing several peers would multiply the disk space of each honest fetch.
A peer now earns 64 µs for each payment that it has sent, which needs about 15 Mbit/s. The allowance doubles with each peer that misses it, up to 2 ms, and such a peer gets another turn, so a slow link costs at most five turns.
If only a liar answers, its six turns take up to twice as long as before.

Plain transactions stay out of the chain, which would cost each of their senders 40 bytes of state.

### Dropping accounts

A node with served accounts drops the others' old entries during merges. The default keeps all, because a key would be lost if every node dropped it. Heights leave the manifest's coverage before any merge drops them.

A wrong guess: an account's mark first had only a height, which each flush advanced. A fetch that outlasted one flush then always ended behind the dropped heights, and started again. A mark now records from which height the account is retained.
A seeded test interleaves blocks, flushes, merges, imports, discards and crashes, and checks that a view has every payment that it claims.

### Measurements

`index_benchmark` with 3 million payments, one run each, in CPU time, on a shared 32-core VM at a load average of 70. It omits the read of the block.

| Payments | Index thread, µs | Merges, µs | Bytes | Id present / absent, µs |
|---|---|---|---|---|
| One account, batches of 256 | 0.71 | 0.30 | 43 | |
| The same, with copies | 0.81 | 0.64 | 118 | 92 / 11 |
| 100,000 accounts, batches of 1 | 0.93 | 0.41 | 64 | |
| The same, with copies | 1.02 | 0.99 | 207 | 15 / 8 |
| 100,000 accounts, plain, without references | 0.21 | 0.14 | 25 | |

A random present id is slower than before in a large batch, because the whole batch is decoded. The ids of a request usually share their batches.

Two real nodes with two cores each carried 15,000 single payments/s for 20 s on that busy machine (`scripts/measure_throughput.py --nodes 2 --seconds 20 --rate 15000`), alternating. These runs precede the two changes below.

| Build | Index threads, µs per transfer | Whole node, µs | MB |
|---|---|---|---|
| `dbad859` | 19.1, 18.9, 19.6 | 46.9, 45.9, 47.6 | 693, 703, 711 |
| Sorted tables | 2.6, 2.7, 2.7 | 30.4, 31.3, 31.8 | 502, 502, 509 |

### 100 million payments

`index_benchmark --data-directory` added 100 million ids of one account to a real node's index (2.1 GB), which then started with those files evicted from the page cache. New Rust clients sent 10,000 payments/s for 20 s each, at a load average of
95 to 125. All became final.

| Version | CPU of the look-ups, µs per payment | p99 (s) | Plain p99 (s) |
|---|---|---|---|
| Every look-up searches every table | 69, 74, 77 | 14.0, 15.1, 11.1 | 12.8, 16.9, 8.8 |
| With a cache of absent ids, and fingerprints | 51, 46, 48 | 3.24, 3.95, 2.98 | 2.87, 3.37, 2.67 |

The two versions did not alternate, and had 17 and 9 tables after the build. A waiting client repeats its look-up at each block, which the cache confines to the new tables. The fingerprints are for the archive: with 35 bits of hash, one new id in 350
collided, and needed an old block.

### A cold page cache

With the same 100 million ids, the first 20 s after a node's restart remained slow. Each new id needs one filter from each of 9 to 12 tables, 90,000 filters in all, and two threads read them from the disk one by one.
Plain transactions wait in the same pool. One run per build, in this order, each with three new clients at 10,000/s, on four real nodes at a load average of 50 to 240:

| Build | p99 (s) | Plain p99 (s) | CPU of the look-ups, µs per payment |
|---|---|---|---|
| **`fadvise` for all of a request's filters in a table** | 2.50, 2.47, 2.46 | 2.38, 2.36, 2.36 | 85, 79, 75 |
| Before | **7.20**, 2.51, 2.50 | 5.70, 2.45, 2.38 | 90, 89, 80 |
| `fadvise`, and four threads instead of two | 2.48, 2.43, 2.51 | 2.39, 2.36, 2.40 | 99, 80, 107 |

An earlier run without it gave 6.86, 2.70 and 2.80 s. I expected the extra system call to cost time once the cache is warm, and the further threads to help. Neither shows. Filters in memory would take 3.6 bytes per payment of every account (computed).

### Headroom

- About half of the index thread's time in a node is outside the benchmark, mostly the second decoding of each block. The ledger could hand over its transactions.
- An absent id costs a read of 4 KB per table, which leads the profile of the look-ups. Filter blocks with their own checksums would need 64 bytes.
- The index is now under a tenth of a single transfer's cost, so 120,000/s on two cores (16.7 µs) depends on the ledger, the signatures and the network.
