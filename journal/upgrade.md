# Upgrading a running network to block version 3

## Problem

Nodes of `9b2e6f3` stop at different heights. A block may be final on one node only, or have a commit certificate that no
node has assembled yet. The new rules must start above all of those, and from the same block everywhere: a chain from
height 10 could commit its 11, while the same signers prepare 13 on a chain from 12 without breaking rule S1.

## Options

| Option | Result |
|---|---|
| An upgrade height in the configuration | The old release cannot stop at one, and operators would have to find it |
| Start from the highest final block among the peers | Loses a block that is final on a node that starts later |
| Keep the old rules up to an epoch boundary | Keeps 7,300 lines |
| Reports, then each signer signs one base | The first plan. Two quorums of reports can have different maxima, and a split of signatures that cannot be repeated is permanent. An attacker causes it with one hidden certificate |
| **Proposals and acceptances in rounds** | Chosen. A proposal is the report, so it has as many kinds of signature as the previous row |
| A version 3 block without votes, whose commit certificate fixes the base | Sync would spread the decision, but every reader of blocks needs a special case |

## The agreement

Nodes pull each other's whole state, which includes the highest old certificate of the epoch, and fetch its blocks.

1. A signer's *candidate* is that certificate's block, or its ancestor at the epoch's end. It has none if the certificate is
   below its own highest old commit.
2. In each round it proposes the base of the newest quorum of proposals that it knows, or else its candidate.
3. It accepts a quorum of proposals unless it has signed in a later round. A quorum of acceptances decides.
4. It then signs an ordinary commit on the base, so that storage, sync and receipts need nothing new.

*No final block is lost.* The first quorum of proposals shares an honest signer with the commit quorum of any block `B`. So
its base is at or above `B`'s height, on the branch of a certified block, which by the old safety proof extends `B`.

*One base.* After a deciding round, over a third of the weight is honest and holds that round's quorum of proposals. By
induction, every later quorum has its base.

A round ends 20 pulls, times its number, after a quorum has reached it. Without a leader, an attacker that times hidden quorums
exactly can prolong the agreement. That seemed acceptable for one supervised event.

A disk of the old format has no identity. It becomes trusted if it sees the agreement. If it first hears of the upgrade from
committed version 3 blocks, it may be a restored backup, and takes rule R3. Trusting only the disks that accepted was
rejected on paper: with a 25% attacker that then falls silent, they can be 42%, below the 60% of rule R2.

That was not enough, as a review showed. Four nodes upgraded, restored their directories from before the upgrade, and agreed again:
height 80 was final with two hashes, both at a risk of 1e-30. A node now records the upgrade in a file beside its key, and then signs no
ballot from an old directory.

## The review of that marker

| Finding | Change |
|---|---|
| A quorum forked on rebuilt machines, or with backups at the upgrade itself | A directory is an original only if its last block is newer than the ctime of its `format` file |
| The marker followed the first stored version 3 block, seconds after the first signatures | It precedes the first ballot |
| A copy made during the agreement passed as an original | An original gets a disk identity at its first start |
| A key on a read-only mount had no protection | A copy signs no ballot unless it can write the marker |
| A start from a version 3 snapshot never wrote the marker | Every start with a signing state does |
| `successor retire` called every old directory trusted, even beside a marker | It uses the same check |

The timestamp check had been rejected on paper, because a network whose directories were merely moved could never start. So a copy does
count once *every* signer has reported its candidate, and the copy has reached all of them. One current disk then brings in the highest
block, and one upgraded or absent signer prevents the agreement. An override flag was rejected, because operators would use it in exactly the disaster
that it endangers. Originals sign a report only if a third of the weight are copies, and reports [expire](bugs/k6-replayed-upgrade-reports.md).

Four real nodes of `9b2e6f3` were copied at height 13 and killed at 36 or 37. One run each:

| Started with this release | Result |
|---|---|
| Three originals, then the fourth | Upgraded |
| Three copies | `syncing` |
| Three copies and one original | Upgraded, with the last old final block |
| After an upgrade: three copies with their old key directories, beside one upgraded node | Caught up, and stayed `syncing` |
| After an upgrade: all four restored over their files | `syncing` |
| After an upgrade: all four copies with their old key directories | **A second history** |
| After an upgrade from copies with copied keys: the three abandoned originals | **A second history** |

## A stop during a boundary's commit

A boundary's header commits to a signer table that only the old weight rules yield, and that was stored only with finality. The base
therefore stayed below the boundary, and the upgrade waited for ever if a third had committed it and no node had finalized it. A commit
*above* a finalized boundary also blocked its signer in the next epoch.

| Option | Verdict |
|---|---|
| Drop the boundary | It may be final on a node that starts later |
| Keep the previous table | Both receipt verifiers need an exception, and a node that did finalize the boundary has another table |
| Found a successor | The first answer. It changes the network id |
| Recompute the table from the old snapshot and blocks | Built, in 400 lines. It validates nothing, and the certified header checks its result |

The result equals all 106 tables of three real `9b2e6f3` networks bit for bit, with a withholding attacker, stalls, and short and long windows. No run
adopted a table with vacant weight or had over 20,000 miners. The first three archives were useless as tests, because their networks never adopted a mined table.

## Tests

The unit test runs 1,000 random schedules with an equivocating signer, restarts and partial deliveries. Signers that forget their
ballots decide two bases in it. `crates/nilvara/tests/cli/releases.rs` runs real processes on directories that `9b2e6f3` wrote.

By hand, seven real `9b2e6f3` nodes on one busy machine were killed in random order, at 500 transfers/s and a delay of 0.4 or 0.9 s. The five with the
lowest heights were upgraded first, with a debug build, and in five runs four more kills followed during the agreement.

| `epoch_length` | Runs | Result |
|---|---|---|
| 16 | 10 | New final blocks after 6 to 15 s. All seven nodes then had every node's last old final block |
| 2 | 2 | The same, with bases at a boundary and just below a certified one |
| 2 | 1 | Before the table was recomputed: waited, with commits on a boundary that was final nowhere. `successor create` then refused the old short window, and now lengthens it |

## From block version 3 to 4

This upgrade needs no agreement. Statements and signing limits are the same in both versions, and nodes of different wire versions do not connect, so to the signing rules a mixed network is
a partition. The engine validates both versions, and the first block of version 4 derives its new state from that of version 3 alone.

`tests/scenarios/test_upgrade_under_load.py` upgrades four nodes one by one at 200 transfers/s, and kills one just after its first start. From `9d47542` and `c5a38ba`, stopped by SIGTERM and by SIGKILL,
finality resumed 5.5 to 7.9 s after the third node in eight runs (real processes, load average 50 to 70). Every history passed the checker.

## Which data directories count, as built

| Data directory of the old release | Counts toward the two thirds |
|---|---|
| The original | Yes |
| Copied, restored, or changed with `chown` or `chmod`, and not run by the old release since; or never run | Only once **every** signer waits for the upgrade, and it has caught up with all of them. The log names those that are missing. If one never returns, start the originals, or found a successor network with `9d47542` |
| Any, after its key has upgraded with another directory | Never. It waits for upgraded peers. An aborted attempt does not count once the old release has stored a higher block. After one with `c5a38ba`, the directory then counts as a copy |

## From each release to block version 4, with payments

Four real nodes of each release ran 300 transfers/s for 40 s, a stored transaction and a file of 200 rows. `c5a38ba` and `9d47542` also issued and redeemed a currency, and paid keyed transfers and rows.
All nodes were killed, and started with the new build. The pause runs from the kill until every node has a new final block. One run each, on a shared machine.

| Release | Pause with `3f25f009` (s) | With `e3db3693` (s) |
|---|---|---|
| `9b2e6f3` | 8.6 | 7.9 |
| `c5a38ba`, directly | 6.4 | 5.7 |
| `9d47542` | 6.4 | 5.7 |

Every node had every old block's hash. Balances were equal, and old and new receipts verified. Repeating all commands paid nothing, also without the client's state, and through a node that had joined with an empty disk.
A binding trade then settled, in the issued currency where there was one. Statements had the same rows, except that the reference `R-1` now gets an apostrophe, because [a spreadsheet can rewrite it](row-identity.md).

## What stays outside the migration crate

The goal was one crate for all old formats, on which only the node's start-up depends. It holds what runs once: the agreement above, the old weight rule, the upgrade marker and retirements. The goal is missed for the rest.

| Code | Why it stays |
|---|---|
| Execution and snapshots of block versions 2 and 3 (`legacy` in the ledger, 500 lines) | Every replay runs it, from inside the ledger's writer. A move needs about 15 hooks there, a public writer, and a dependency of each crate whose tests execute old blocks. Compared on paper |
| Old headers, transactions, chain states, and the estimate of old thresholds | Receipts of those blocks must verify in clients, which cannot depend on a crate that links the network and the store |
| Records and disk identities of storage formats 1 to 3, and the old vote basis in a signing state | The log is not rewritten, so its reader meets them at every start |
| Transaction files, drafts, offers and rows of earlier clients | They are read on the client's machine |
