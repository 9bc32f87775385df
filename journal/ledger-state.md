# Final and tentative state

## Problem

A node holds a million accounts in about 120 MB and executes blocks on a tree that is about ten blocks deep, or thousands
during a stall. It also needs a state root in tens of milliseconds, because the root is part of block validation. The
budget for admitting, executing and finalizing one transfer was 2 µs.

## Options

The first four were rejected by calculation and never built.

| Option | Why not |
|---|---|
| One hash map keyed by (key, asset) | 3.9 million rows of 48 bytes: 187 MB before the map's spare capacity |
| One map per tentative block, searched from the tip | A read costs one probe per ancestor, thousands in a stall |
| Copying a whole account into each block that touches it | An account with 65,536 lanes makes one transfer copy 786 kB |
| A snapshot sorted by key | Sorts a million keys, and hashes all 94 MB, inside block validation |
| **Append-only tables and one overlay** | Chosen. The overlay was [later replaced](#second-round) |

Rows are numbered in creation order, which execution makes deterministic. That order is the snapshot's order, so nothing
is sorted, the key columns are hashed once, and only 8 bytes per cell are hashed per snapshot or copied for an export.

A block's effect is a list of (cell, difference modulo 2^64). The active branch is the sum of its lists in one hash map.
Finalizing subtracts a list from the map and adds it to the table; leaving a branch subtracts it; undoing a rejected
transaction subtracts the list's tail. The price is that checking a block on another branch costs time in proportion to
the blocks between the two tips.

## Measurements

`cargo run --release -p nilvara-ledger --example ledger_benchmark -- --blocks 24`: a million accounts, 40,000 singly
signed transfers per block, eight tentative blocks, half of the transfers from eight accounts and half from any, and a
thread that queries accounts. Real wall-clock times on a shared 32-core AMD EPYC virtual machine at a load average of 40
to 120, so they include time without a core. Versions ran alternately, three times each.

| Version (each includes the previous) | Admit + check + finalize, µs per transfer | Slowest query, ms | Resident MB |
|---|---|---|---|
| First | 9.4, 8.3, 8.7 | 95, 105, 80 | 527 |
| Pending sequences as runs instead of a B-tree per sender | 6.9, 8.4, 7.7 | 77, 89, 89 | 481 |
| Prefetching, and locking, per batch of 128 operations | 5.8, 6.0, 5.9 | 75, 73, 85 | 481 to 486 |
| Slot map in 32 shards, and the executable reserve | 4.5, 6.1, 5.1 | 26, 30, 29 | 502 to 510 |
| The same binary with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 4.3, 5.0, 3.4 | 118, 132, 88 | 508 to 510 |

The wrong guess was that compact tables alone would come close to 2 µs. A transfer follows about twenty dependent cache
misses, and the first version took four times the budget. Prefetching takes one step of that chain for a whole batch in
a tight loop, which lets the processor overlap the misses without `unsafe`. The prefetch loops were then the ledger's
largest entry in the profile, at 24% of all samples. Huge pages help, but had the slowest queries, so they are not set.

The budget is missed: about 5 µs, or 4.0 µs in one run with `--senders 300`. Untried: storing the sender's row index at
admission, and addressing mempool entries by index from a block, so that checking and finalizing need no hashing.

Single runs of the last version, without huge pages:

| Case | Result |
|---|---|
| Resident memory at genesis (3 million balances) | 114 MB |
| `--transfers-per-block 4000 --blocks 1000`, ending with 865,000 lanes | 211 MB, 4.9 µs; query p50 2.5 µs, p99 113 µs |
| State root on a tentative block | 31 to 53 ms |
| Capturing the final state for export | 3 to 22 ms |
| Encoding and importing a snapshot | 0.3 to 1.1 s |

A pending transaction takes about 1.1 kB with its indexes, so nine blocks of 40,000 take most of the 510 MB above.

With `--transfers-per-block 200000 --transfers-per-transaction 256 --blocks 504 --senders 300`, a transfer takes 1.0 µs,
and resident memory is 446, 461, 461 and 461 MB after each quarter of 100 million transfers. An earlier run with
unrestricted senders grew from 494 to 583 MB. About 52 MB of that was the benchmark's own list of query latencies, now a
histogram. That run also kept creating lanes, and was not repeated to attribute the rest.

## Second round

On 800 nodes the ledger thread took 14 µs per transfer. On eight 2-core nodes, 200,000 batched transfers/s built up a
backlog with half of the CPU time idle, because blocks took 1.25 to 3 s to validate. Each row below is one change, timed
alternately on an otherwise idle 8-core AMD EPYC (Zen 5) VM. Figures are the median milliseconds to check one height.

| Change | Arguments after `--senders 300` | Before | After |
|---|---|---|---|
| Skip rival blocks in the search for candidates | `--blocks 60 --transfers-per-block 4000 --rivals 2` | 22.9, 24.3, 31.8 | 10.8, 9.9, 7.9 |
| Tip values in the cells, no overlay | `--blocks 16 --transfers-per-block 200000 --transfers-per-transaction 100` | 134, 135, 80 | 83, 59, 59 |
| Account index with linear probing | The same | 83, 59, 59 | 48, 47, 48 |

**Rivals.** The omission check of every block looked up every transaction of every rival block in the tree: at 1.5 rivals
per height and nine heights, about 34 look-ups per transfer. The benchmark had no rivals and so missed it. A rival is now
skipped if its oldest transaction is too young, or if a block of the active branch is known to have consumed all of its slots.

**Tip values.** The overlay saved memory but cost a cache miss per cell, twice. The tip value now shares the cell's cache
line, for 24 MB per million accounts. Finalizing fell from 33, 33, 22 ms to 14, 11, 11. On blocks of 4,000 the gain is
within the noise.

**Account index.** A hashbrown look-up reads a control byte and then a bucket, with a branch between the two misses, so the
prefetch loop overlapped few of them. The new table's address follows from the hash alone. It costs 8 MB more.

Admitting, checking and finalizing a single transfer now take 2.7 µs against 3.4 (one run each, `--blocks 24`), so the
budget of 2 µs is still missed. Most of the rest is the mempool's slot map.

## A million senders

Once every account could send, the state no longer stayed near its opening size. A transfer can create a lane and a
balance, so the devnet's 2 million cells grow toward 7.7 million, and nearly every pending transaction has its own sender.

`ledger_benchmark`, five alternating runs on an otherwise idle 32-core AMD EPYC VM. "Large" is `--blocks 24`, and "small" is
`--blocks 150 --transfers-per-block 4000 --rivals 1`. Times are µs to admit, check and finalize a transfer, as the median
and the range. Resident memory is the median.

| Version (each includes the previous) | Large, µs | MB | Small, µs | MB |
|---|---|---|---|---|
| Second round | 3.1 (2.9-3.3) | 596 | 3.8 (3.5-5.0) | 268 |
| Eight tagged cell references per account; tables in segments | 2.7 (2.3-3.5) | 603 | 3.4 (2.8-4.2) | 282 |
| Cells of 16 bytes instead of 24, with separate tip differences | 3.0 (2.8-3.5) | 576 | 3.9 (3.2-4.9) | 248 |
| Mempool entries and senders in slabs | 2.7 (2.6-3.1) | 478 | 3.1 (3.0-4.3) | 230 |
| Compaction of the tip differences | 2.5 (2.5-3.2) | 472 | 2.9 (2.8-4.4) | 228 |
| Lanes indexed only when final | 2.5 (2.3-2.6) | 471 | 2.8 (2.5-4.2) | 229 |
| **Prefetching a rival block's lanes** | 3.0 (2.4-3.6) | 470 | 2.9 (2.5-3.7) | 228 |
| Not adopted: prefetching the slabs' vacancies and removals | 2.7 (2.2-2.9) | 469 | 2.9 (2.3-3.9) | 229 |
| Not adopted: huge pages for the tables only | 2.6 (2.3-3.3) | 467 | 2.7 (2.4-3.8) | 224 |

The host's noise exceeds every single step: "large" has no rivals, so its sixth and seventh rows run the same code. On a
4-core Zen 5 VM, the first and the chosen version took 2.9, 3.1, 3.3 and 2.2, 2.5, 3.4 µs. The budget of 2 µs is still
missed. The slowest query fell from 21 to 12 ms.

With `--fill-lanes --blocks 40 --transfers-per-block 4000`, which makes 8 million cells, the two versions hold 437 and
314 MB, and a state root takes 85 and 107 ms (one run each). An export used to copy all values, another 64 MB at that
size (computed). It now logs the changes of later blocks and subtracts them.

### Versions side by side in one network

Nodes of one devnet see the same blocks and the same noise, so running a different build on each resolves a few percent.
CPU seconds per real node over 170 s, at 4,000/s with bursts and uniform senders, on a shared VM:

| Network | Version | Ledger thread | Whole node | Peak MB |
|---|---|---|---|---|
| 6 nodes | Slabs | 6.10, 6.07 | 31.9, 31.7 | 343, 341 |
| | Chosen | 5.72, 5.78 | 31.2, 31.3 | 330, 328 |
| 9 nodes | Chosen | 5.36, 5.42, 5.30 | 30.2, 30.4, 30.3 | 321, 321, 321 |
| | With prefetched vacancies and removals | 5.16, 5.33, 5.23 | 30.2, 30.4, 29.9 | 322, 321, 318 |
| | With huge pages too | 4.88, 4.71, 4.86 | 30.4, 29.8, 30.4 | 321, 322, 322 |

The profile had put 11% of the thread on the slabs' insertions and removals, but prefetching them gained 2%. Huge pages
(`madvise` on the tables) gained 8%, and needed `unsafe` and a kernel in `madvise` mode. Neither shows in the whole node,
of which the ledger is under a fifth, so both were dropped.

### What holds a node's memory

`heaptrack` on a real node, at the peak of its second burst of the default load, before compaction existed:

| Holder | MB |
|---|---|
| Accounts and their hash table | 87 |
| Cells and the index of lanes | 42 |
| Transactions, which the gossip cache keeps for 20 s | 48 |
| The gossip cache's entries | 17 |
| The mempool's indexes | 16 |
| Tip differences | 9 |
| The storage index | 8 |
| Other heap memory | 28 |
| Code, stacks and the allocator's overhead | 45 |

The tip differences should have been small. But every new cell has one until its block is final, so each shard kept about
10 bytes per created cell, more than the smaller cell had saved. A shard is now compacted once three quarters of it are
free. The allocator was a wrong suspect: the peaks were 315 and 313 MB with mimalloc, 311 MB with
`MIMALLOC_PURGE_DELAY=50`, and 295 MB with glibc.

Peak resident MB of the largest real node over 10 minutes at 4,000/s, with bursts of 12,000/s. One run each:

| Version | Nodes | One sender per broker | Default load | Uniform senders |
|---|---|---|---|---|
| `36ba8d4` | 2 | 348 | 379 | |
| Slabs | 2 | | 368 | 431 |
| Chosen | 2 | | 343 | 390 |
| Chosen | 8 | | 333 | |

The four runs of the first and third rows ran at the same time. In reading order, a node used 0.173, 0.195, 0.160 and 0.162
of a core; the newer build also has the changes to gossip and HTTP that were made meanwhile.

Two nodes then settled 100 million transfers from uniform senders (`--rate 125000 --transfers-per-transaction 10`), with a
p99 of 8.2 s. Between snapshots they held about 625, 640, 660 and 660 MB after each quarter, and 722 MB at most. That run
creates nearly every possible cell. The default load on its state peaked at 448 MB, and at 464 MB after a restart, which took 8 s.

## Testing

A model that copies the whole state for every transaction is compared with three ledgers (leader, validator, and a
follower restored from each snapshot) on random block trees. It fails under each of four injected bugs: no rollback
after a rejection, an expiry off by one, rows kept after leaving a branch, and admitted transactions dropped with a block.

Three nodes of `36ba8d4` with a million accounts ran to height 254 and were restarted with the new tables: one without
snapshots, one with only that of height 90, and one with both. Their replay matched the state roots in the old headers, all
three wrote the snapshot of height 270, and the history checker's replay from genesis passed.
