# Writing a payload while it executes

**Problem.** Rule S3 holds a prepare until its block and payload are durable. The node encoded, wrote and synced the payload after executing it. On 128 nodes in a burst that took 20 to 57 ms at the median node,
and up to 190 ms at the 90th percentile, for which the quorum waits. Two thirds of the storage thread's time went to fresh pages.

## Options

A block's record has the header before the transactions, and the rejections after them. The header may arrive later than an announced payload, and only execution yields the rejections.

| Option | Verdict |
|---|---|
| Encode during execution, and write afterwards | Keeps the format, but also the page faults and the fsync |
| Write past the log's end, and close the gap later | Keeps the format. But other commits fill the gap, and a scan after a crash could take a sender's bytes for records |
| A separate file until the block is final | Writes everything twice, and adds a file to recovery, backups and repair |
| **A record of its own in the log, to which the block's record refers** | Chosen. It needs storage format 5 |

Only the last was built. The heights files and all readers are unchanged, because one function maps a range of the block's encoding to the two records. Such a read costs one more `pread`. Compaction joins them again.

- A payload under 128 KiB waits for its block, as do the leader's own and those of sync.
- The format changes with the first staged payload, and those need block version 5. So a node can return to `1e56fed8` for as long as that release can follow the chain.
- The payload is not validated yet, and a leader can send some that nobody signs. Staging stops while half of a segment is unused, and compaction drops such records from a segment in which they exceed a third of its payloads.
  So that leader can double a log's growth for a while, and bring back the old delay.
- Both records must be in one segment, so a segment stays open for the block. Otherwise a tenth of the large blocks would be written twice (computed).
- Queued signatures go first, but one that arrives during the write waits for it.

## Measurements

Three real nodes on three cores at 40,000/s, at a load average of 60 to 120, in three pairs side by side. Milliseconds for the largest fifth of the blocks, of about 11,000 payments:

| | Before | After |
|---|---|---|
| From a prepare's signature to its fsync, median | 18.9, 17.9, 18.8 | 9.4, 10.2, 11.2 |
| The same, 90th percentile | 39.0, 33.4, 29.8 | 21.4, 28.1, 31.7 |
| From the verified payload to that fsync, median | 67.0, 62.7, 64.9 | 47.6, 52.8, 71.9 |
| A commit's fsync, median | 2.6, 4.1, 3.5 | 3.6, 4.6, 5.6 |
| p50 of submit-to-final (s) | 2.45, 2.47, 2.46 | 2.61, 2.96, 2.83 |

The last row looked like a regression. Two further pairs, started in the other order, had 2.48 and 2.96 s before, and 2.46 and 2.80 after, with 15.3 and 13.9 against 9.7 and 11.9 ms in the first row.
In one node's logs of those, the phases from admission to finality differed by under 20 ms each, also between the fast and the slow runs. So the difference probably arose in the load generator, which had one shared core.

On the 128 nodes, with other changes too, the prepare's fsync in the burst took 3 to 10 ms at the median, and 15 to 52 ms at the 90th percentile.

What remains is a commit's cost: one `fdatasync` of a growing file, and one of the [marker's directory](disk-identity.md), which must follow it.
