# Random schedules of operations

## Problem

The scenario `random` [detected three of eight](deterministic-replay.md#do-the-runs-detect-bugs) reverted fixes, and two of those only in other scenarios. It never damaged a synced file or filled a log segment,
and its client never read an old block. Upgrades did not run in the replay at all.

## Design

`random` is unchanged. `random-operations` draws storage settings for each node, and then ten steps. Between two steps it waits only for `/v1/ready`, as the manual tells an operator to.

| Step | Draws |
|---|---|
| Faults | Four steps of `random` |
| Outage | One node is killed, paused or partitioned for up to a minute |
| Disk replacement | Up to three nodes in turn get a backup or an empty disk, perhaps on a slow link and with an outage during their sync |
| Damage | Up to nine files of a stopped node are deleted, truncated or changed in one byte |
| Deletion | Index or snapshot files of a running node |
| Wrong setting | One node, or at least half of them, run for up to 20 s with an old or empty directory |
| Key replacement | The manual's procedure |

A second client asks all nodes the same random question about a final block, through one of ten routes. It needs no model of the ledger, because the history check has one. It checks three rules:

1. All answers are equal, and only a pruning node refuses one permanently.
2. A node that is ready, gives no `withheld_reason` or opens a stream without a cursor is at most 20 s behind. A ready one has its history.
3. At the end, each node that does not prune serves every block and every epoch's checkpoint.

`random-upgrade` first upgrades random groups of nodes from a release, with kills and pauses. `9d47542` and `c5a38ba` run in the replay once `rustix` is built to call the C library. A release's devnet has no proxy, so these runs have no network faults.

## Reverted fixes

One build, which is not kept, had 25 fixes behind switches: the earlier eight, and 17 more of storage and the API. The list was fixed before the first run, but **the steps were designed after reading these bugs**, so it is no blind test.
Each switch disables the fix's condition in the present code, which is not always the old code.

A run takes one to three minutes of a core. So each seed ran with all undetected switches on, and after a failure with the suspected switch alone. The table has only those second runs, with 100 transfers/s on 4 nodes, or on 5 if the seed is 3 modulo 4.
All of its seeds pass with every switch off. Another build draws other schedules.

| Detected | Seed | Failure |
|---|---|---|
| [An old directory stays trusted](bugs/history-k2-old-directory-double-spend.md) | 1, 6 | Two final histories |
| [The marker's rename is not synced](bugs/k3-k7-power-loss-hides-lost-commit.md) | 1 | The nodes stay `syncing` |
| [`syncing` ends before clients see the block](intermittent-failures.md#the-end-of-syncing) | 12 | No reason at 97 heights behind |
| [A snapshot's block is unreadable](bugs/http-snapshot-block-unreadable.md) | 2 | HTTP 410 for a past balance |
| [A syncing node's stream replays old payments](bugs/history-syncing-stream-replays-old-payments.md) | 1, 2, 4 | A stream opens at height 0 |
| [A pruned node refuses a settled batch](bugs/api-pruned-node-refuses-settled-batch.md) | 1 | A permanent refusal of a resend |
| [A lagging node's 404 is permanent](bugs/ledger-partitioned-node-refuses-final-transaction.md) | 5 | A permanent refusal of a final block |
| [A node is ready before its backfill](bugs/storage-ready-before-backfill-loses-history.md) | 7 | Ready without 440 blocks |
| [A wrong directory erases the trust](bugs/operator-wrong-directory-erases-trust.md) | 6 | The nodes stay `syncing` |
| [A deleted snapshot ends the node](bugs/operator-deleted-snapshot-ends-node.md) | 3, 6 | An exit |
| [A damaged epoch proof is not fetched](bugs/storage-damaged-epoch-proof-blocks-sync.md) | 13 | HTTP 500 for a checkpoint |
| [A missing old segment blocks the start](bugs/k52-damaged-log-refuses-start.md) | 14 | No start |
| [A damaged segment without its heights file blocks the start](bugs/operator-damaged-segment-and-heights-block-start.md) | 15 | No start |
| [Damage at the end of the log blocks the start](log-repair.md) | 6 | No start |

So 14 of 25 are detected, among them four of the earlier eight. These 11 passed 24 seeds together. The reasons are from reading.

| Missed | It needs |
|---|---|
| [The watermark is not synced](bugs/k3-k7-power-loss-hides-lost-commit.md) | A power loss, and then damage to exactly the last commit |
| [The loss of the segments above a compacted one](bugs/storage-lost-last-segment-undetected.md) | All of those deleted at once |
| [A missing segment is never fetched](bugs/storage-missing-segment-never-fetched.md) | No read, because a read starts the repair too, and the second client reads everything |
| [A gap hides the earlier history](bugs/soak-gap-hides-earlier-history.md) | A gap that no peer fills. At most one node prunes |
| [A cut-off backfill answers 410](bugs/http-cut-off-backfill-answers-permanent-410.md) | A partition after `syncing` that outlasts the connections, before the backfill ends |
| [Ready before the disk is trusted](bugs/ready-before-disk-is-trusted.md) | A profile with 15 s blocks |
| [A paused node seems current](bugs/history-paused-node-invalid-cursor.md) | An API thread that answers before the consensus thread's first step |
| [A node without peers finalizes](bugs/leads-node-without-peers-finalizes.md) | A rival history from stolen keys |
| [A cut-off node refuses for good](bugs/http-cut-off-node-refuses-resend.md) | A payment within 2 s of its account's funding, at a node that lacks that |
| [An accepted transfer becomes unknown](bugs/holdout-accepted-transfer-becomes-unknown.md), [a conflict's loser is unknown after a restart](bugs/http-conflict-loser-unknown-after-restart.md) | A check that forbids `unknown` for a transaction in no block |

## Results without a revert

All 76 runs of `b89b1c64` passed, with seeds 1000 to 1075. They simulated 5.2 hours, with 1,589 power losses and 415 failed syncs, and took 35 minutes on six cores of a shared machine. So did 40 runs of `8334e945`.

| Scenario | Runs |
|---|---|
| `random-operations` | 48, of which 11 had two account workers |
| `random-upgrade` | 11 from `9d47542`, and 6 from `c5a38ba` |
| `random`, with two account workers, which now follow a change of the fee | 11 |

They found no new bug. One run of `random-operations` on 8 real processes at 1,000 transfers/s passed too. CI runs only `random`, because of the time. `9b2e6f3` was not tried.

## Wrong guesses

- At first a disk replacement had no slow link. Over ten runs missed the early readiness, probably because the backfill of a short history ended during `syncing`.
- At first a wrong setting spared one node, from which the old directories caught up, so they finalized no second history.
- The first switch for the missing segment also disabled the backfill of gaps, and was "detected" for that reason. The narrower one is not.

## Storage schedules

`random-operations` never changed a storage setting, failed a read or restored a file, and its archive had no latency. `random-storage` leaves one node undisturbed, and draws eight steps for the others.

| Step | Draws |
|---|---|
| Settings | A default, remote or no archive; `retained_heights` or `min_free_bytes`; served accounts; sizes |
| Failed reads | For 12 s, one in 32 to 1,024 reads and opens fails with EIO, EMFILE, ENOMEM, EACCES or ESTALE |
| Damage | As above, or files are deleted for one run and then put back |
| Restore | Up to three subdirectories of a backup; or all of it, with a tenth to all of the files truncated, as by a power loss |
| Empty disk | |

A read of the remote archive takes 20 to 80 ms, and the packs of some node have ten times the 256 KiB of its cache. At the end three accounts, one of which the load also sends from, repeat every key and pay a new one through every node.
Their events and past balances must equal the undisturbed node's. Only a pruning node may refuse them, and not for an account that it has always served, unless it has lost files. Those nodes then stop pruning, and are checked again.

All runs used `nilvara-replay` with power losses and a development build, on a shared machine. A run took 100 to 390 s, of which about 90 s are CPU time for a short one.

| Build | Runs | Failed | Cause |
|---|---|---|---|
| First | 5 | 5 | 3: [no start after a truncated restore](bugs/leads2-state-fetch-needs-lost-epochs.md). 2: the client's timeout |
| Second | 16 | 3 | The client's timeout |
| Third | 34 | 2 | A rollback below the pruning bound; a damaged extract that nothing repaired. The latter seed then showed that such an extract failed searches of held blocks |
| With those fixes | 85 | 1 | The archive stayed under ten times the cache, so the scenario now waits for that |
| With the fixes for full disks | 8 | 0 | |

Those 85 runs simulated 4.9 hours, with 852 power losses, 290 failed syncs and 4,657 failed reads. CI runs one seed beside those of `random`.

The timeouts were the test's fault. Its first cache was smaller than one decoded chunk, its latency twice the present one, and it gave a past balance 10 s and then 300 s, where `statement` allows 900 s.

`random-storage-upgrade` starts from a release's devnet, on real processes, and so without failed reads or latency. One run passed from each of `c5a38ba`, `9d47542` and `1e56fed8`. From `9b2e6f3` the accounts' checks passed, but the history check refuses that release's risk figures.
Its first runs showed that a node which stops pruning answers `syncing` for old outcomes during its backfill, so the check now treats it like a new disk.

**Missed.** No run fills a disk, since `min_free_bytes` only exceeds the free space. So an independent, model-run test found [three](bugs/tiers-served-accounts-deadlock-full-disk.md) [deadlocks](bugs/tiers-returned-archive-never-frees-disk.md) [there](bugs/tiers-min-free-bytes-on-full-disk-never-prunes.md).
