# Old blocks, damage and full disks

**Problems.** A node that joined from a snapshot could never serve `pay` or a statement. A damaged segment needed a new data
directory. Below 256 MiB of free space the node skipped snapshots, without which pruning cannot advance.

## Where old blocks go

| Option | Result |
|---|---|
| A second store, filled upward from the genesis | Not built. The recent blocks, which matter most, would come last, and a partial fill is useless |
| Rewrite damaged records in place | Not built. A peer's certificate has another length, and a lost heights file leaves no offsets |
| Immutable segments on a grid of 128 heights, which reads fall through to | Chosen. One mechanism fills gaps, newest first, and replaces damaged blocks |

The archive has its own index, because the log's runs must be consecutive. The code that indexes a new segment also rebuilds a
damaged run.

History can now grow downward during a query. Two routes checked the first held height only after reading the index, which was
right while pruning was the only change, and could have omitted payments. They now check before and after.

## Pruning for space

One of four real nodes ran on a 96 MB tmpfs at 4,000 transfers/s, with a snapshot every 48 heights. After 140 s it was killed,
the file system was filled to the last byte, and it was restarted. One run each:

| Version | Least free space before the restart | After the restart |
|---|---|---|
| Snapshots leave 8 MiB; segments shrink once space is short | 9 MB, because one 64 MiB segment held the snapshot's blocks | Skipped two snapshots, and stopped within 30 s |
| Snapshots leave 1 MiB; segments shrink 64 MiB earlier; the older snapshot may go | 24 MB, the configured minimum | Signed again within 10 s, with 24 MB free |

The wrong guess was that the log needs protection from snapshots. A snapshot is what frees space.

Recording the pruning bound needs a disk block itself. The pruned segments' heights files are deleted first to provide it, since
start-up can rebuild them.

## Thresholds of free space in storage format 4

By default a node deletes only archived blocks: all of them below 1 GiB of free space. It stops below 4 MiB, and restarts itself at 32 MiB, plus half of `ledger.state_cache_bytes` if the state's writes have stopped it. Archiving, compaction and index merges leave 256 MiB free.

With `storage.min_free_bytes`, it deletes its oldest local blocks whenever less is free, archived or not. With that setting or `storage.retained_heights`, it has no archive unless `storage.archive` is set.
It always keeps the blocks from its older snapshot on, or from the newer one if space is short.

The headers of deleted blocks stay, up to 1.7 GB, because a returning node needs them to [accept a snapshot](../docs/architecture.md#sync). They go last when space is short.

Copy the directory with `cp -a` or `rsync -H`, which keep hard links. Leave space for twice the state: a snapshot that a peer downloads keeps replaced files.
Compaction waits while less than the state's size, at most 2 GiB, is free, so [pruning](../docs/storage.md#pruning) keeps twice that free in addition.

Below half of `storage.min_free_bytes`, or 8 MiB, the index writes nothing, and keeps up to 48 MiB of new entries in memory. A merge needs free space equal to its inputs, and a GB of the index under 1 MB of memory (computed).
[The journal](payment-index.md) has the measurements.
