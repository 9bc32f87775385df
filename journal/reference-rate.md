# The reference hash rate and the thresholds in the chain

## Problem

Each node derived five floating-point rates from the history that it had seen, and `consensus.reference_hash_rate` could replace them. A joiner, a restored node and a receipt each estimated
the lost work in another way, and needed more signers than their peers. Too low a setting made one node report a rival history final.

## Where the thresholds are recorded

| Option | Result |
|---|---|
| Only in the chain state | A receipt needs a state per window, of up to 2 MB, and a parser of its layout in each SDK |
| In the header | A second header layout, in storage and in both SDKs |
| **In the signer table** | Chosen. Every epoch proof and checkpoint has it, for 36 bytes. A `signer_risk` of -1 announces it, so older tables keep their hashes |

The estimate for older tables remains in `proof_bound.rs`, since their receipts must verify.

## Lowering the rate

Stolen keys can record any rate on a secret history, so one value per node remains: the rate that it has accepted. It is compared with the node's own last value, not with the parent's. Otherwise two
halvings would pass where one quartering does not.

The thresholds need no such gate on a unique history, because a proposal needs `1/3 + f` of the weight. After a boundary that may have a rival, an attacker can continue alone, gain the whole table and
approve any rate. So `majority` then counts only at the rate before that boundary. Receipts do the same.

Approvals travel in heartbeats, which are already signed, limited per signer, relayed and repeated. A message of their own would have needed all four again.

The price: a setting took effect at a restart. A proposal needs blocks, and the thresholds follow at the next boundary, up to an hour later. A network that commits nothing needs a recovery.

## Proposals of the fee

The ledger needs the same fee for a block when it validates, replays, syncs and starts from a snapshot. The options were compared on paper:

| Where the fee is kept | Result |
|---|---|
| In the chain state, handed to the ledger with each block | Changes the chain state's encoding, and each of the four paths needs its own plumbing |
| In every header | Changes all block hashes, for a value that rarely changes |
| **In three cells of the ledger, written by the block that records the proposal** | Chosen. The state root, snapshots and the reversal of tentative blocks already cover cells. No hash changes until the first proposal |

The leader builds its payload before the block exists, so the request for it names the proposed fee. The bounds on a fee are checked by each approving node, not by blocks: a third of the weight is honest and has approved it.

Both SDKs signed the fee of the genesis. They now take it from answers that they already read, so a payment needs no further request.
An exchange must pay exactly one fee, because the maker sets what the taker pays, so any change outdates the open offers.

## Nodes without weight

They have no prepares as anchors. Waiting for the vote bound would cost each of them 1/2,000 of the network's hash rate, so at most a few hundred could exist. Counting votes from a block's arrival needs no
anchor, but an attacker defeats that by releasing its history in bursts. They therefore state that they have no bound, and clients can ask for one.

## What failed

The first epoch had no start time, and took rule C6's estimate, which ignores stalls. In the engine test with repeated stalls, the table then stated `f` = 0.323 while the attacker held 0.362. The first
epoch now starts at the first block's votes.

## An outage before the upgrade

The state of version 3 has one window. After a longer outage, the chain starts from the reduced rate, and `f` falls from its true value to about `α`. Only the nodes' signing states have the earlier rate, and they differ, so it cannot enter the chain state.

| Option | Result |
|---|---|
| Start from the window's highest estimate | On paper: misses an outage of a whole window, and counts a miner that came and went as lost |
| Upgraded nodes approve their rate automatically | On paper: a proposal needs one value, and any rounding splits the signers at its steps |
| Divide the table's `f` by the ratio of the rates | On paper: ignores that no weight has moved, and so stops networks that version 3 kept running |
| Each upgraded node computes the table's bounds again with its earlier rate, and takes the higher ones | Built first. Receipts and joiners have only the table, and understated `f`. All nodes missed the stalls of the last window |
| Signers' heartbeats carry their rates, and the block takes the median | On paper: in the case that matters the attacker has over a third, and so the median of a quorum that its leader selects |
| Each verifier derives the rate from the boundary headers | On paper: three implementations, and a flag in every table for "a proposal has replaced it" |
| **The first block of version 4 carries what the boundary headers show** | Chosen |

The wrong guess was that only the signing states have the earlier rate. The epoch proofs have it too, with each epoch's duration, and every node holds the same ones.
Block validity cannot read them, so the comparison runs where the signatures of operations are verified: before a node signs, and not again under a commit certificate.
Receipts, joiners and the Python SDK needed no change, and the node's own rate was deleted.

`tests/engine/upgrade.rs` builds chains of version 3 for eight engines. After an outage of 37.5% for two windows, the attacker has 40% of the weight, and the tables after the upgrade state more.

The price: a network whose operators had lowered the deleted setting returns to its earlier rate until they approve the lower one. And a leader of version 3 with `k` votes of its own could move its
boundary's time between its neighbours'. That overstates `f` by up to 6 points for one window, and understates it only in epochs with under `α` of the reference rate (computed).

## Details of the thresholds

An epoch ends at the median time of the votes on its last 20 heights, or on its last quarter if that is fewer. A key with a third raises `majority` by half of its hash rate above `α`, and with two thirds nothing is final.
For R2, `d` is only what the reporters have gained, and a restored node's own excess over a third is subtracted from the largest reporter's share, or the largest of three signers could not be restored.
Nodes relay commits until they exceed both thresholds, and wait up to `Δ` for them at a boundary.
