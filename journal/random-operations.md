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
