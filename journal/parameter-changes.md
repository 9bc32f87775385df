# Changing `k`, `T` and the block version

## Where the risk check runs

The check of a genesis uses floating point, and block validity must not.

| Option | Result |
|---|---|
| Port the vote bound and the latency estimate to fixed point | On paper: a second implementation, whose rounding becomes a consensus rule for good |
| Signers refuse to prepare a block with an unsafe proposal | On paper: builds that round differently would split at the limit |
| **Each node checks before it approves** | Chosen. A recorded proposal has approvals of an honest third |

Blocks check only the ranges that keep a node running: `k`, the size of the recent votes, and `T`. A proposal that names one value keeps the other's latest *scheduled* value. With the value in force, a late
block could have recorded a combination that nobody had checked.

## The range of `T`

Several limits count heights. A batch is valid for 256, and a vote includable for 32, so `T` must leave them `16Δ` and `4Δ`. On `fast` that is today's 250 ms. `T` also stays on its side of `Δ/2`, where the
vote rule of C1 changes, and within a factor of 4 of the genesis. Clients have only the genesis, and now assume the lowest `T` that it allows.

`vote_theta` stays. It sets the share of the reference hash rate that finality needs, which depends on neither value, and an anchor's bound must not change its `θ`.

The first design rescaled `vote_work` and the samples of rule C6 at the activation. That was unnecessary: C6 estimates in absolute work, and a proposal changes the vote rate at most fourfold. In the engine
test, `vote_work` is within 30% of its new value one epoch of 40 heights later, and the reference hash rate within 10% of the true one.

A lower vote rate lengthens the wait for the vote bound. At 128 votes/s, a committed block in that test had waited over 5 s.

## `vote_reward` stays fixed

- Its recipients are the signers. Every other change costs them what it costs everyone, but this one moves value from all other holders of NIL to those who vote on it. The vote rate does too, but within the limits above, and they pay for it in traffic.
- NIL pays only fees and reserves, so what matters is a vote's worth in fees. A change of `operation_fee` already sets that.
- Past balances and statements multiply a miner's vote count by one reward. A node that joined by a snapshot would need the reward of every height, as an unbounded list in the state.

## A later block version on real processes

The engine test had passed. The fault scenario `block-version` stalled at the first height of the new version: the ledger built each payload for the build's own version, and refused the leader's block.
A payload request now names the version. Reading that path showed another fault: an approved version that had since fallen below the one in force would have made every leader panic.
