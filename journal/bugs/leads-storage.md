# Storage leads

These were suspected, and had not been shown. Each was tried on real processes.

**Start-up was quadratic in the number of archived segments.** Publishing a segment searched all others for contained ones. It now searches only its own heights.
A year of fetched history has about 600,000 segments (computed). With empty placeholder files in `archive/`, one start of each release build on a busy machine took:

| Segments | User CPU time before | After |
|---|---|---|
| 60,000 | 3.7 s | 0.2 s |
| 150,000 | 27.7 s | 0.3 s |

An earlier run measured only wall time, which includes syncing the new files: 7.9 and 3.6 s, and 11.6 and 10.4 s. Its small second difference is unexplained.
No test covers this, because only the speed differs.

**Removing `retained_heights` fetches no pruned block again.** Confirmed: `first_stored_height` stayed at 106. The manual promises to fetch only the blocks that a snapshot
has skipped, and now says so. With an empty data directory, the node fetched every block.

**Returning all nodes to `c5a38ba` at once stalls.** Confirmed. That release distrusts every restored backup, and the changelog allows the return only while 60% of the weight still
runs it. The network resumed with the upgraded directories.
