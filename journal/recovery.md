# Recovery in place

## Problem

Without two thirds of the weight no epoch ends, so the table never drops lost keys. A successor network fixed that with a new
genesis, and so with a new network id, new cursors, and payments that recipients credited by hand. Seven known issues came from
clients and nodes that had to infer the link between two networks.

## Where the table changes

`epoch = height / epoch_length` is assumed by storage, sync, proofs and receipts.

| Option | Verdict |
|---|---|
| Empty blocks from the base to the next boundary, with the recovery certificate as that epoch's proof | Storage is untouched. But up to 3,600 heights pass at once, which expires every pending payment (valid for about 256 heights), and blocks without votes or leader need an exception in retargeting, ledger time and sync |
| Epochs of variable length | Every reader of heights needs an index of epochs |
| **A new table within the epoch, and a proof that carries the epoch's recovery certificates** | Chosen. Heights, epochs and stored bytes keep their meaning. Only the step from a checkpoint to a certificate changes |

Section G of `docs/protocol.md` has the rule.

## Decisions

- **The engine runs it.** The first plan copied the upgrade's separate worker, with reports that carry blocks. But repair and sync already spread certificates and blocks without a quorum, so a
  report needs only a nonce and a height. The approval is then checked and stored in one step with the signing state.
- **The certificate prepares the base.** The new signers could instead prepare it again. But rule R2 forbids a restarted node to prepare its tip, so one restart of all survivors would have been a deadlock. The base's
  child carries a certificate without signatures, which is valid only beside the recovery.
- **A base at a boundary** uses one certificate in both epochs: the reporters commit the boundary by rule E2, and the certificate then filters the next table too. So epoch proofs need no new kind.
  Before it follows, a node stores its committed blocks, because it then forgets the old certificates, which a peer in the earlier epoch needs.
- **65% instead of 62.5%.** A model-run review forked the first draft: an approver that is restored from a backup resumes on the old branch with 60% of the
  reports, which need not contain an honest approver. Either rule R2 rises to `(1 + f)/2`, or the automatic threshold to `1 + f - max(0.6, 1/3 + f)`. The first would stop two restored nodes of five from
  resuming, which is far more common than a loss of 35 to 37.5%.
- **The tier is a field of the proposal.** At first it followed from the approvals. A faulty leader could then have put a 45% subset into the block, after which every joiner would need a confirmation.
- **No rounds.** If operators approve different hashes, they begin again with pledges that are not binding, so only a confirmed recovery counts them. If the attacker later completes the first proposal, a node that has followed it
  leaves it for the confirmed one, unless it has committed a block since.
- **Old disks** count only in a confirmed recovery. A node offers and approves no proposal while a running reporter has a higher block. That height is not proven, so a faulty reporter can delay the recovery until
  the operators exclude it. A certificate in each report would avoid that, but a node that is epochs behind cannot verify it, which is exactly the case of old disks.
- **Assumptions.** Without a confirmation the reference hash rate stays, and `f` becomes `f/R`. With one, the survivors start as a genesis does. With `f/R`, 35% of survivors could never finalize.
  The proposal states the new bounds, because a verifier has only the table, and the genesis table has none.
- **Gossip** sends a node's whole state to one peer per `Δ/8`. That needs no new message kind in the relay, and repairs every loss.

## What failed

- Two of three survivors of an earlier recovery committed blocks, but finalized none. They still waited for the vote bound of their old weight of 20%, for which 31% of the rate was barely enough. An approver now takes its requirement from the approved table.
- Three survivors of five each have a third. Rule W counted such a key as the attacker's, and receipts would have stated a risk of 1. The founders' exemption now follows the last recovery.
- The model had 8 to 11 million states with two pledges per signer, and no conflict. The tests keep only the pledges that each weakening needs.

## Measured

Real processes on one machine with a load average of 40 to 64, development build, 200 transfers/s, one or two runs each. The history check passed in all.

| Scenario | From the last approval to a new final block on every node |
|---|---|
| Two of five nodes killed | 4.5 and 5.0 s |
| Three of four nodes from old disks | 4.6 and 5.0 s |
| All survivors killed again, up to 1.5 s after the last approval | 6.6 s |
| A second recovery, without a confirmation | 4.5 and 5.0 s |

With 10 nodes and a load average of 67 to 77, the four figures were 5.6, 5.2, 6.9 and 5.1 s. `2Δ` of that is the hold of rule F4. Three of five nodes of `9d47542` also recovered at their first start with this release, from a base of block version 3.

In memory, the engines passed 100 seeded runs with delayed lost nodes, stalls of 45 s, and restarts from snapshots between all steps. The test keeps 8.

## Not solved

- A network of `9b2e6f3` that has lost a third cannot upgrade, and has no engine that could recover. It needs a successor under `9d47542`.
- Nodes that have halted on conflicting certificates cannot take part.
