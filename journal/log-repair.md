# Repairing the log, and keeping history through replacements

## Damage at the end of the log

Start-up refused a lost or damaged last segment, a damaged block above the snapshot, a segment that was lost with its heights file, and a lost `log/pruned`.
The operator then moved the directory aside, which also discarded all intact history.

| Option | Result |
|---|---|
| Fetch the damaged blocks before the ledger starts | Needs a second sync without a ledger, and cannot restore a lost signing state |
| Truncate the segment in place | Destroys the only copy if no peer has the blocks, and a crash before the loss of trust is stored leaves a trusted log |
| Erase the key's marker | Putting the lost file back would no longer restore the trust |
| **Seal the intact prefix, and continue in a new segment whose marker record is void** | One rename is the atomic step, and the result is an old backup, which the protocol already handles |

The marker alone would not do: a lost group with a final block and no signature leaves it valid.
A lost old segment needed no new mechanism. It is a gap, like that of an installed snapshot, and the backfill fetches it.

The cost: snapshots above the prefix are unusable, so the node may replay from the genesis, or start empty if it has pruned.

## The backfill and free space

The backfill paused within 512 MiB of `min_free_bytes`, or below twice that setting once the node had pruned, and the pause counted as complete.
A rolling replacement that waited for `/v1/ready` then erased the history. Both thresholds existed to stop a cycle of fetching and pruning.
The store now remembers the height below which this process has pruned for space, and fetches everything above it. A restart repeats at most one cycle.
A disk that cannot take the blocks leaves the node not ready.

## A mount over the data directory

Paths were resolved for each operation, so the store wrote into a volume that was mounted over it. Working below `/proc/self/fd/N` or after `chdir` would pin the
directory, but would put useless paths into every error. Each change of a file now opens its target, and then compares the directory's device and inode. A mismatch stops the node.
