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
