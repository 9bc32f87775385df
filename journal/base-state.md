# The base state of a node without a snapshot

## Problem

A node chose its base state before its network started: the newest intact snapshot, or else the genesis. That was slow in two cases.

| Case | Cost |
|---|---|
| One damaged table is in both snapshots, which share it as a hard link | A replay of the whole history, about an hour per day at 10,000 transfers/s (computed). A pruned node rolled its log back instead, and lost its disk's trust |
| An empty node | 385 to 631 s for a genesis of 100 million accounts, which the first snapshot then replaced |

## Options

| Option | Decision |
|---|---|
| Start all threads with a ledger that has no state yet | No. Every reader of the ledger, from the API to the payment index, would need that case, and one omission would answer from an empty state |
| Load the genesis during the download | No. It takes the cores and the disk space that the import needs, and does nothing for a damaged node |
| Fetch only the damaged chunk | Not built. It is the fastest repair, but needs a tree with a replaced range, and does nothing for an empty node |
| A phase before the start, with only the network | Chosen |

`StateFetch` combines the parts of sync. It first asks for the last two snapshot heights of the node's own log, and verifies them against the stored headers, so the log is not written. Otherwise it selects a newer
snapshot and proves its ancestry, as a running node does, and the backfill closes the gap. The node then opens its directory again, so the rest is an ordinary restart.

The phase runs only where a rebuild is slower than the wait: above two snapshot intervals, or with 262,144 opening balances. The nodes of a new network answer each other's statuses, and load the genesis after 5 s.
A node without any peer waits 20 s.

## Pruning during a download

A peer kept a replaced snapshot for its downloaders, but not the blocks above it. So a joiner could finish a download, find the next block pruned, and start another. Now `retained_heights` spares those blocks until twice the download's duration
after its last read, which suffices while blocks take under two thirds of the joiner's link (computed). Any peer can cause that, so it ends after two hours, or when the disk is short of space. Against peers that prune for space, the joiner [fetches those blocks during the download](bugs/sync-joiner-installs-snapshots-without-end.md).

## Measurements

Real processes: four nodes with 10 million accounts and no load, on a shared 32-core VM. `fault bandwidth` capped the measured node at 100 Mbit/s. The snapshot has 256 chunks of at most 2 MiB, which take that link at most 43 s.

| Start | Load average | Snapshot stored after, s | Ready after, s |
|---|---|---|---|
| Empty, three runs | 170; 389; 60 | 45; 43; 44 | 71; 59; 57 |
| One damaged table in both snapshots, one run | 42 | 61, of which 15 verify them | 69 |

The same nodes took 46 s to load that genesis, which an empty node no longer does. We did not run the old version alternately, nor 100 million accounts, nor a join under load.
The target is 1.5 times the link's time, and the slowest run misses it. The time after the download goes to the 300 to 370 heights that have passed meanwhile, and to the first final block.

Under `nilvara-replay` with power losses, `pruning`, `empty-disk`, `old-disk` and `random` passed three seeds each. They do not reach the new phase, so we also built a node that deletes its snapshots and fetches at every start.
It passed two seeds of `empty-disk`, `old-disk` and `kill`, and five of `random`.

## Failures and wrong guesses

- The first version had no limit on a step. If one faulty peer alone offered a height of the node's log, it could send 64 MiB of metadata at 8 KiB per 14 s, and no hedge had another source. Steps now time out, and every second attempt skips those heights.
- We first forced the phase under `nilvara-replay` with an environment variable. All runs passed, and had tested nothing, because the supervisor clears the environment.
- Without a ledger, the node cannot save its closing state before it skips to a newer snapshot. Past balances that need that state wait for the backfill.

## With a script

`scripts/measure_join.py`: four real nodes, a round trip of 100 ms, and 100 Mbit/s for the emptied one. The link's time is now that of the snapshot's actual bytes.

| Accounts | Build, machine and load | Link, s | Answers after, s | Ready after, s | Ratio |
|---|---|---|---|---|---|
| 10 million | `27a6ec52`, 4 cores of a quiet VM, none | 39.2 | 47.6, 44.0, 44.4 | 56.4, 52.7, 53.9 | 1.34 to 1.44 |
| 10 million | `b89b1c64`, shared, 1,000/s | 39.2 | 45.5, 50.5 | 56.0, 64.2 | 1.43, 1.64 |
| 4 million, with a checked history | The same | 16.3 | 21.5, 20.4, 20.2 | 27.2, 26.7, 26.3 | 1.61 to 1.67 |

About 8 s are fixed: 2 until the first chunk, and 6 for the signers' reports and the first final block. The rest is about 1.15 times the link's time, so a small state misses the ratio and [a large one](cold-reads.md#on-8-gib-machines) meets it.
