# The payment index

## Problem

The ledger remembers a payment id for 256 blocks. A client looks its ids up before it signs, so some node must know every older outcome, also after pruning, and
must never say `not_found` when it does not know. One account makes 10,000 payments/s, and each needs a negative look-up.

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

## Headroom

The index is far from the roofline, and costs more CPU time than the ledger's 2.7 µs. About 40% of the samples are in the memtable's skip list and its key comparisons. A hash map
for recent blocks, ingested as sorted tables without a journal, should remove most of that. It needs pruning to wait for those flushes.

The look-ups' p99 of 170 ms is open. A look-up waits for the index to reach the ledger's height, and a block of 4,096 payments takes that thread 70 ms (computed), so a higher priority would not remove the tail. Answering
at the index's height would say `not_found` for a payment that another route has just reported final. The sound rule is to wait only for ids with an outcome in the unindexed blocks. The ledger's window knows them, but only
its worker thread can read it.

A node whose peers have all pruned an account's blocks answers `unknown` for it. Fetching the account's records from a peer's index is not built. The hash chain would prove
their ids, heights, outcomes and content hashes, but not their transaction ids, positions or references.
