# The state on disk

## Problem

The state was three tables in memory, in creation order. So it needed fixed pools (1.5 million accounts), which 8 million NIL could fill for good, and each
snapshot height hashed and rewrote all values: 83% of a node's writes at 4 million accounts. The target is 100 million accounts in 4 GiB, on 2 cores.

All figures are from a shared 32-core VM at a load average of 35 to 150, with up to 27% of steal time. CPU times include that contention, and latencies say little.

## The store

`scripts/store-comparison` runs the ledger's pattern on 20 million records of 97 bytes, on two cores: it reads 640,000 records on 16 threads, and writes them as
one sorted batch, which is one snapshot interval at 10,000 transfers/s. It evicts the files from the page cache 32 times per round. One run each, of 16 rounds for
`lsm-tree` and 2 for the others. Each cell is uniform / Zipf accesses.

| Per access | `lsm-tree` 3.1 | LMDB (`heed` 0.22) | `redb` 3 |
|---|---|---|---|
| CPU time of a read, µs | 21.9 / 8.5 | 16.9 / 14.1 | 20.7 / 9.3 |
| CPU time of a write, µs | 5.0 / 2.6 | 15.4 / 13.7 | 17.4 / 17.4 |
| Bytes written | 606 / 311 | 2,484 / 1,410 | 3,257 / 1,757 |
| GB on disk, after loading and at the end | 2.1, 2.3 | 2.3, 5.5 | 4.3, 8.6 |

Reads cost the same, because the kernel dominates them. A B-tree rewrites a page per record, and more so in a larger state, where fewer records share one. It also cannot
reuse pages while an old version is open, and a joiner needs one for a quarter of an hour. We did not try RocksDB, whose C++ build would take much of CI's time, or
QMDB, which has its own commitment and no key order.

`lsm-tree` is the tree inside fjall. [The payment index](payment-index.md) spent most of its time in fjall's memtable and journal. The state uses neither: the block log
is its journal, and each batch is ingested as sorted tables. Those are immutable, so a snapshot is a directory of hard links.

## The commitment

| Option | Why not |
|---|---|
| A Merkle trie | Each change reads and rewrites its path, which doubles the random reads at least |
| A hash per chunk | Uniform senders change every chunk in every interval, so it is the old design |
| Chunks in creation order | A look-up by address needs a second tree, and so a second random read |
| A root that lags by one interval | It would leave the critical path, but that state need not be final, and sync would need two heights |
| LtHash over a fixed number of ranges | Addresses need not be valid keys, so anyone could grind gigabytes into one chunk |

We use LtHash over the leaves of a trie that splits at 2 MiB. The manifest is a function of the records alone, so a node's own leaves may be finer: their sums add up.
It splits a leaf at 7/8 of the limit, one per block. So the moment at which all uniform chunks cross the limit together costs no read.

A change costs two expansions to 2 KiB. They were first on the ledger's thread, where a finalization took three times as long as before. Now a thread hashes each final block, and only the
tentative blocks below a snapshot height are hashed on the critical path.

## Other decisions

| Question | Choice |
|---|---|
| One record per account, or per cell | The first eight cells, the policy and the outcome chain are one record, so a payment reads two. Further cells are records, or an account with 65,536 lanes would cost 1 MB per payment |
| A second engine for old blocks | No. They run on the same records, and a table in memory keeps the row order. Five tests pin roots that the release 9d47542 computed for a full state |
| Expiry of retention records | An index by time needs an ordered scan through three layers, and a heap 27 writes per removal. An expired record reads as absent, and each new one reclaims up to two |
| A limit on the window | A budget that shrinks the blocks as the window fills lets 250 NIL throttle `one-block` for 40 minutes (computed). A constant 98,304 ids per block has no such state, and caps that profile at 6,550 payments/s |
| Concurrent reads | A `rayon` pool took 25 µs per cold read with 10 million accounts, and about 30% of its samples were yields and task switches. We guessed that a thread per read would be cheaper: it took 39 µs. The present pool blocks on a channel, and is not measured |
| A devnet's keys | 100 million key derivations took over 15 minutes at the rate of the first 2 million. Consecutive scalars need one addition each, and took 141 s |

## What failed

- Compaction waited for free space, and pruning kept less than that free. A pruning node then added one table per snapshot until it stopped, and `lsm-tree` counts such
  tables in one byte. Pruning now keeps the space, and the store refuses a batch beyond 128.
- `lsm-tree` never verifies its list of tables, so opening does. The test that flips bits in every file then found one byte that nothing read.
- A start that rolled the log back opened the directory again, and deleted the first attempt's tree under its writer.
- A node that had rebuilt its state from the genesis could not start its engine, which read archived blocks without permission.
- The first passes over a large genesis spent two thirds of their time on decoding and hashing the file again.

## Measurements

One real node, alone in its network, with the default cache, and `load --rate 10000 --broker-skew 0 --sender-skew 0` for 40 to 170 s. "Cold" evicts the state's files from
the page cache every second; otherwise the machine's memory holds what has been read. One run per row, and every transfer became final. The rows do not alternate, so they
do not establish the added latency.

| Accounts | Load average | p50, p99 in s | Peak resident MB | Cores: all, reads | State written, MB/s |
|---|---|---|---|---|---|
| 30,000 | 138 | 2.33, 2.81 | 470 | 0.54, 0 | 0.3 |
| 10 million, cold, with a thread per read | 85; 72; 69 | 2.35, 6.0; 2.32, 4.5; 2.28, 2.52 | 1,040 | 1.4 to 1.5, about 0.8 | 2.6; 4.8; 1.3 |
| 100 million, cold, with `rayon` | 65 | 3.6, 10.1, but a p99 of 2.5 in the last 40 s | 1,390 | 1.53, 0.95 | 4.6 |
| 100 million, with `rayon` | 37 | 2.26, 2.66 | 1,620 | 1.32, 0.74 | 1.6 |

The two slow runs with 10 million accounts are those with a compaction. We suspect that its `fsync` delays the log's, and have not shown that. The runs are too short for
compactions into the last level, so the bytes written will be higher in the long run.

| Step | Result |
|---|---|
| Size | 5.8 GB for 100 million accounts that have never sent. The opening balances take 8.4 GB |
| Loading that genesis | 385 s and 631 s, with at most 1.3 GB resident |
| Restart with 100 million accounts, on two shared cores | Just after a snapshot, answers in 0.6 s and is ready in 4.7 s. Cold, and killed under load 120 heights after one, in 22.6 s and 26.8 s, which misses the target of 15 s |
| Join with 10 million accounts, on loopback | 23 s for the genesis, 10 s for the snapshot of about 600 MB, and 5 s until its first final block |

Four nodes with 600,000 accounts and a cache of 4 MiB ran 15,473 transactions with conflicts, currencies and key changes, and `check-history` found no violation.

`ledger_benchmark --blocks 50 --transfers-per-block 4000 --payment-ids --currencies 1`, with a million accounts, in three alternating pairs at a load average of 33. The new
version also has the base fee and fair sharing, and hashes and prefetches on other threads.

| µs per transfer on the ledger's thread | Admission | Validation | Finalization | A state root over 8 tentative blocks, ms |
|---|---|---|---|---|
| Tables in memory | 1.9 to 2.1 | 2.4 to 2.6 | 1.6 to 1.7 | 39 to 43 |
| Records | 3.0 to 3.5 | 3.3 to 3.5 | 2.4 to 2.7 | 119 to 126 |

So that thread needs half as much time again. A record is two dependent cache misses in each of two hash tables, and nothing overlaps them yet.

## Headroom

- Both snapshots share most files, so one damaged block loses both, and the node [fetches a whole snapshot](base-state.md). Fetching only the damaged chunk from a peer would repair it in a second.
- A restart replays up to a snapshot interval with a cold cache. A durable checkpoint every few seconds would bound that.
- The genesis loads on one thread.

Later entries replace [the readers](cold-reads.md), and [the expansion and the hashing on the critical path](ledger-cpu.md).

## Writes per snapshot on real nodes

The bytes that the writer's thread wrote from one snapshot to the next, on a lone node with 128 heights between them. One run each, at 5,000 payments/s, or about 165,000 per snapshot.

| Accounts, senders | State, MB | Without load, kB | Under load, MB | With a compaction, MB |
|---|---|---|---|---|
| 1 million, skewed | 65 | 6 | 19 to 20 | 91 |
| 4 million, uniform | 258 | 6 | 30 to 31 | 301 |
| 20 million, uniform | 1,247 | 7 | 32 | 82, 185 |

A snapshot's own writes follow the changes. Every fourth one starts a compaction in the background, which rewrites the tree's first level. For a small state that level is the whole state.
