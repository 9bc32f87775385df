# Snapshots at the same height on every node

## Problem

Every node wrote its snapshot at full speed at the same height. After both long 800-node runs, most nodes also stopped
together at height 720: eight shared a disk of 8 GiB, and their snapshots did not fit.

## Changes

| Change | Reason |
|---|---|
| The writer sleeps up to 100 ms per chunk, 10 s in all. The store's background threads have a lower priority | The same blocks would otherwise be slow everywhere |
| A snapshot or index merge that would leave under 256 MiB is skipped | Both can be recomputed from the log, so neither is a reason to stop |
| Pruning deletes files on a thread of its own | The storage thread also syncs each signature |
| The log and an alert predict a full disk | Equal disks fill at the same time, so one operator's alert would be everyone's outage |

No figures exist for the gain of any of these. `tests/full_disk.rs` of `nilvara-storage` covers the skipped snapshot.

The price of pacing is that a node killed during those 10 s replays from the previous snapshot, up to about 100 blocks
instead of 89.
