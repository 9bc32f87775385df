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

1. A signer's *candidate* is that certificate's block, or its ancestor just below the epoch's end. It has none if that is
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
ballot from an old directory. Detecting the copy by its timestamps would also cover a rebuilt machine, but was rejected on paper: a
network whose directories were merely moved before the upgrade could never start.

## What it cannot do

A boundary's header commits to a signer table that only the old weight rules yield. The first design made the highest certified
block the base, and so would have been stuck whenever that was a boundary. With step 1, the upgrade waits only if a third of the weight
has signed a commit on the boundary and no running node has finalized it: about one message delay in each hour. Dropping that block
could lose a final one, so the answer is `successor`, which needs no table.

## Tests

The unit test runs 1,000 random schedules with an equivocating signer, restarts and partial deliveries. Signers that forget their
ballots decide two bases in it. `crates/nilvara/tests/cli/releases.rs` runs real processes on directories that `9b2e6f3` wrote.

By hand, seven real `9b2e6f3` nodes on one busy machine were killed in random order, at 500 transfers/s and a delay of 0.4 or 0.9 s. The five with the
lowest heights were upgraded first, with a debug build, and in five runs four more kills followed during the agreement.

| `epoch_length` | Runs | Result |
|---|---|---|
| 16 | 10 | New final blocks after 6 to 15 s. All seven nodes then had every node's last old final block |
| 2 | 2 | The same, with bases at a boundary and just below a certified one |
| 2 | 1 | Waited, with commits on a boundary that was final nowhere. `successor create` then refused the old short window, and now lengthens it |
