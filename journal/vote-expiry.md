# Votes mined during a stall

## Problem

Honest miners stop at `C` votes on a stalled tip. An attacker keeps mining, on each of the last 32 heights, and on a chain of forged uncles
above the tip. After half an hour it holds 250,000 valid late votes, a seventh of an epoch. About 18 such stalls in one window gave it a third
of the weight (computed), while `signer_risk` stayed at 1e-30. It had 43.5% of the included work in a simulated run of 70 minutes with a partition of one hour.

## Options

The first five were rejected on paper.

| Option | Result |
|---|---|
| Equal weight per height or slice, or a cap at a percentile | An attacker that chooses delays mines on fast heights during slow ones, and gets 46 to 60%. Any rule that discounts honest work fails so |
| Honest miners fill the earlier heights too | The attacker's blocks select its own votes, for about half of the 250,000. No help if all honest nodes are down |
| Honest miners continue with votes of doubling work | Exact while they run and keep their memory. If they restart, one long stall gives the attacker most of an epoch |
| A stall marker in the chain, from timestamps or a full height | The attacker forges it in each of its blocks, to void the honest votes that it has just omitted: 31% |
| Leaders omit the old votes | The attacker's own eight blocks of the next 32 still carry 65,000 |
| **Leaders omit them, and signers delay a block that has them** | Rule C7 |

The chain has no clock that the attacker cannot set, but each signer has one. Refusing the block would be simpler. But signers that
disagree at the threshold would then never prepare the same block, so the block is only delayed, for as long as another leader needs.

Leaders apply the rule `2Δ` sooner and to one more height than signers, because the sides of a partition can stall one height apart.
A node that was cut off alone must not apply it as a signer: the attacker could feed old votes to the other leaders, and delay 32 heights.
The first form noticed that only from a much higher certificate. An independent check let just a minority's votes expire, which gave a recovery of 74 s.
So prepares from over a third of the weight now also end the delays. That concedes nothing, since those signers could outwait the delay anyway.

A restarted node has not seen the stall, so it reads the chain's age from timestamps. It first required all of them to be old, and the same check
defeated that with one timestamp in the future, for 43.5% of the work. It now takes the median of nine.

## Result

Simulated with `scripts/attack_campaign.py run --attacks withhold --scenarios partition hour --seeds 2`. The attacker's share of the included work:

| Scenario | `--variant no-vote-expiry` | Rule C7 |
|---|---|---|
| Four partitions of a minute | 27.1%, 26.9% | 24.4%, 22.8% |
| One of an hour, in a run of 4,000 blocks | 30.1%, 30.7% | 24.9%, 24.9% |

## What remains

Per stall, computed:

- The attacker can include the votes that it published in the first 24 s, and `C/4` more, if it leads one of the next two heights: at most about 7,000.
- A delayed block still wins if no honest block is prepared within `6Δ`. That needs about seven leading keys, or a ninth of the honest weight that
  missed the stall while the attacker withholds its prepares. Each such block has up to `C` votes, so the worst case is that of the fifth option.
- While 9 to 33% of the honest weight is down or cut off, the quorum needs the attacker, who then sets the pace. With heights of 22 s, leaders omit the honest
  votes and no signer delays the attacker's. The independent check measured 39.8% of the work in 20 minutes with such a partition of ten,
  where that strategy gets 27.4% without the rule. That is up to 0.7 points
  of the table per hour. Expiring votes by their arrival would close that gap, but the attacker would then mine on the next two heights instead, for nearly the same
  gain. By only mining as usual it has up to 37% of such a period, or 0.5 points per hour.
- A partition of 20 to 24 s voids only honest votes. One every two minutes gave the attacker 28.0%, against 24.9% without the rule.

The signer bound allows for 1% of lacking votes, which equals about 5,000 extra votes of the attacker in every epoch.

## A wrong guess

The existing attackers include all their votes, so the rule delayed their blocks after each start, and made them weaker. One test noticed,
because it asserts that its attacker wins blocks. They now omit what an honest leader omits, except `withhold` after a stall.
That test's attacker, `payload-shrinking`, then still won only 29% of the blocks where the test requires 30%, so it now also publishes its certificate. The test is
unchanged, and still fails without the rule that it guards: transfers are then censored for 71 s.

## Rules C5 to C7 with their constants

5. Over 32 heights above its committed block, a node proposes no transactions and starts each height `2Δ` later, except the first four after its own restart, or that of a third of the weight. Over 64, it
   prepares no block with transactions.
6. `vote_work` follows the votes' median timestamps over 16 heights, so that all miners together find `r` votes a second.
   A step is at most +25% or -50%, and one under 10% is skipped. So is a rise after a height of over twice the median duration.
   If the [proven time](../docs/protocol.md#t-ledger-time) shows under `r/2` in the last four heights, a work of over twice that of the [reference hash rate](../docs/protocol.md#v-the-vote-bound) returns to it at once.
7. Votes that could have been [mined during a stall](vote-expiry.md) expire. After `max(10Δ, 8T)` at tip `s`, or on resuming there, a leader omits the late votes up to height `s + 2`.
   After another `2Δ`, or on a chain of that age, a node accepts only quorums up to `s + 1`, and delays by `6Δ` a block with late votes on those heights or their uncles. Blocks up to `s + 2` may predate the stall, and may have `C/4`
   that the node lacks. The delays end if others have seen no stall: on a certificate above `s + 2`, or once over a third of the weight prepares a delayed block.
8. A block's version is at least its parent's. Nodes validate versions 3 and 4, and propose 4, so an upgrade from 3 needs no agreement on a last
   block. Version 4 adds *operations*: clock proofs and proposals.
