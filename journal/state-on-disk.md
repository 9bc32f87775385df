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

A change costs two expansions to 2 KiB. They were first on the ledger's thread, and tripled the time of a finalization. Now a thread hashes each final block, and only the
tentative blocks below a snapshot height are hashed on the critical path.

## Other decisions

| Question | Choice |
|---|---|
| One record per account, or per cell | The first eight cells, the policy and the outcome chain are one record, so a payment reads two. Further cells are records, or an account with 65,536 lanes would cost 1 MB per payment |
| A second engine for old blocks | No. They run on the same records, and a table in memory keeps the row order. Five tests pin roots that the release 9d47542 computed for a full state |
| Expiry of retention records | An index by time needs an ordered scan through three layers, and a heap 27 writes per removal. An expired record reads as absent, and each new one reclaims up to two |
| A limit on the window | A budget that shrinks the blocks as the window fills lets 250 NIL throttle `one-block` for 40 minutes (computed). A constant 98,304 ids per block has no such state, and caps that profile at 6,550 payments/s |
| Concurrent reads | A `rayon` pool spent about 30% of its samples on yielding and task switches. Each large read now starts its own threads |
| A devnet's keys | 100 million key derivations took over 15 minutes at the rate of the first 2 million. Consecutive scalars need one addition each, and took 141 s |

## What failed

- Compaction waited for free space, and pruning kept less than that free. A pruning node then added one table per snapshot until it stopped, and `lsm-tree` counts such
  tables in one byte. Pruning now keeps the space, and the store refuses a batch beyond 128.
- `lsm-tree` never verifies its list of tables, so opening does. The test that flips bits in every file then found one byte that nothing read.
- The first passes over a large genesis spent two thirds of their time on decoding and hashing the file again.

## Measurements

MEASUREMENTS

## Headroom

- Both snapshots share most files, so one damaged block loses both. Fetching only the damaged chunk from a peer would repair it in a second.
- An empty node loads the genesis before it asks for a snapshot, on one thread.
- The window and the overlay have no prefetch, and a batch's ids are hashed three times.
- Without AVX-512, BLAKE3 expands one block at a time. That was not measured.
