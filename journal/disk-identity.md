# Disk identity

This is the design of storage format 2. [Format 3](bugs/history-k2-old-directory-double-spend.md) keeps the marker beside the key.

**Problem.** In the first release a restarted node resumed from its stored signing state after a timeout. Nine of twelve nodes
started from copies that were 30 s old finalized a second history. Section R of the protocol needs a test that a copy fails
and that the original passes, also after a power loss.

| Option | Result |
|---|---|
| Inode and birth time of one file, stored in the signing state | Misses `cp -a backup/. data`, which overwrites the files and keeps both |
| Also that file's ctime, which no tool can set | Catches that. Misses a restore of the log alone, and the original moved back after a copy has run |
| The log's own ctime | It changes with the write that would record it |
| Touch a file before each commit, and record its ctime | A crash between the two looks like a rollback |
| A counter in a second file | A restore overwrites it too, and it needs a second fsync per signature |
| A counter in a file's **name** | Chosen, beside the ctimes of `format` and of the directory. A restore over existing files adds the old name and leaves the new one. One that deletes files makes a new inode |
| Touch the key file, as a witness outside the directory | Would catch a copy at another path. Rejected: key files may be read-only, or recreated at boot |
| The device number | Rejected: a reboot can change it |

Only the chosen design was built. The others were rejected by argument.

The rename follows the log's fsync and precedes the signature, and is not synced itself. A marker behind the log is therefore
normal, and only one ahead of it proves a rollback. A power loss, followed by a restore of the log alone to a state within the
lost renames, goes unnoticed.

The directory's ctime catches `mv`. For that the address file had to leave the top level, and `chown` now costs a node its
trust. The mark of a new key omits the ctime, because a `chown` before the first start would leave every founder untrusted,
with nobody to report.

`successor retire` at first refused an untrusted disk. But a network whose disks were all restored has no other way out. Such a
report now makes a founder, and does not count toward the third that preserves finality.

## Checks

- `crates/nilvara-storage/tests/disk_identity.rs` runs 21 sequences of real `cp`, `tar` and `mv`. `rsync` was not run.
- Power loss, on real processes: a signer on ext4 in a loop device was killed, its image was copied without a sync, and the copy
  was mounted. All 8 restarts were trusted and finalized again. In 5 of them the last rename had been lost.

## The rule in storage format 4

A copy of the data directory may lack the key's latest signatures, so [section R](../docs/protocol.md#r-restarts) counts only the reports of *trusted* disks. A disk is trusted if its log names the key's *marker*,
a file in `key-state/` beside the key file. The marker gets a new random name before each signature leaves, and counts only with its inode and birth time or generation, which its file system must have.
So a directory that lacks a signature is untrusted, and so is any after a copy or restore of `key-state`.

A crash, a backup, `chown`, a move within a machine and a start with another key keep the trust. So does a start with a wrong directory, until the node signs or has synced.
A key without a marker is trusted in an original directory of format 2 that has its last signature, or with the mark of `key generate --data-directory`. That mark has no effect in a copy or a container image.

`key-state` also records confirmed [recoveries](../docs/operations.md#recovering-from-lost-signers), and keys that an earlier release has retired for a successor network. Such a key never signs there again,
and its node is `syncing` until it has fetched the last block that it reported, and is restarted.
