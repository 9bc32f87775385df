# Mining through a pause

All figures are simulated seconds of recovery: `fast`, four honest nodes, a 25% attacker, and a fault from 20 s to 3,620 s.

## Problem

Honest nodes pause in a long stall (`stall-memory.md`), and an attacker need not. In one hour it builds a private branch of
about 700 heights. After the heal it releases a part every few seconds, and prepares the last block. Signers follow any
prepare three heights above their tip, so the root returns to that branch before an honest block is confirmed. The nodes
then pause again, and the attacker mines more than it has spent.

Under rule P1 a height is a round number. The cause is that old work could raise it without limit.

## First attempt

1. A root whose chain includes no certificate of its last 32 heights renewed the run. Removed since.
2. A block is overdue `4Δ` after a root over `stall_heights` above its last included certificate. This stays, because it
   also acts in stalls too short for the height limit.

| Delays, interval of the releases (seed 1) | Neither | Change 1 | Both |
|---|---|---|---|
| Ordinary, 6 s | none within 900 | 387 | 57 |
| Chosen, 8 s | | 105 | 105 |

Fifteen further runs took 50 to 107 s, and one did not recover within 900 s: two signers had prepared 197 heights above a
new root. Accepting attestations at any validated height fixed that run and broke two of five others. Also renewing the run
while the tip approached a prepared block gave 662 s and a failure. With the attackers below and chosen delays, 4 of 18 runs
did not recover within 200 s, and one took 187 s.

## Chosen: a height limit on validation

`height_limit.rs` and `docs/protocol.md` have the rule. It acts at validation, so mining, the fork choice and signing obey
it without rules of their own. The attacker's branch gains single heights until the first new certificate, and then none.
Increments need no signature, because signers that have prepared rivals at the limit need a new height, and a restart
loses attestations. They slow down, so that no signer gets far ahead of the others.

| Change | Case | Before | After |
|---|---|---|---|
| Defer blocks above the limit | Chosen delays, a lead of 6 every 4 s | none within 300 | 77 |
| Drop blocks 32 heights above it, whose votes raised `V` | 33 blocks per 4 s (chosen) and per 6 s (ordinary) | 120, 52 | 65, 18 |
| No pause before 192 heights. Sides had paused at 157 and 196, and a signer prepared between their limits | 1:3 partition, chosen delays | none within 200 | 67 |
| No proposal above the limit while paused. Deferred blocks had used up every node's proposal on the tip | `drop-attestations`, chosen delays | deadlock | 36 |

Three rules come from reading, and their own gain is not measured: the runs below a prepared height, the resend of a blocked
tip, and proposals without a leading vote. Behind 430,000 withheld votes, an honest vote takes a mean of 70 s to enter the
16 smallest, and longer than a run in one case of ten (computed). The simulated attacker did not achieve that: without the
rule, four runs recovered in 16 to 42 s.

Without an attacker, 30 minutes of `drop-attestations` on eight nodes now leave 262 blocks in the tree, not 643. With 2 s
delays the later pause costs memory: 724 blocks, not 516, and 747, not 445, under `drop-commits`.

## Result

The last two rows above were each the one failure in a batch of new seeds (40 and 35 runs). This is a third batch, seeds
301 to 332, on the final rules. `PauseMiner` in `pause_tests.rs` had 1 or 20 keys, leads of 3 to 30 heights or batches of 13
to 46 blocks, and intervals of 1 to 11 s. Temporary variants sent to one node only, completed a quorum's heartbeats in a 1:3
partition, or released only votes. The faults were partitions, `drop-attestations` and `drop-commits`.

| The attacker releases | Ordinary delays | Chosen delays |
|---|---|---|
| Blocks | 13 to 27 (11 runs) | 28 to 79 (17 runs, 9 over 60) |
| All its votes at once | 60, 61 | |
| 3,500 votes per second | 69 | **136** |

No run had conflicting final blocks or an outweighed confirmation. Twelve campaign runs, eight of them with partitions of
up to 60 s, have the same transcript hash with and without the limit.

## Rejected on paper

| Option | Reason |
|---|---|
| Follow a prepare off the root only once per stall, or once per signer | Rule P1 then blocks the quorum, or the attacker's keys buy several moves of the root |
| Fetch the block of every far prepare | Frees the locked signers, but lets the attacker spend its whole branch |
| Raise the limit at the honest block rate | With chosen delays, the attacker stays three heights ahead |
| Raise it only when a quorum has prepared at it | Deadlocks when that height's tie-break is the attacker's, or after a restart |
| No pause while the root rises | A stall without commits would have no memory bound |
| A paused node's heartbeat says that it does not sign | Paused nodes would keep each other paused |

## Not solved here

`hoarded-votes.md` and `pause-agreement.md` continue with the first three points, and `pause-weight.md` with signer weight.

- With chosen delays, fetching the other side's 192 blocks takes three round trips, about 30 s. An attacker that released
  nothing caused 77 s in one run.
- Withheld votes on old blocks count in confirmation's `V`. The delay at the best release rate grows with the square root
  of the pause (computed). Five runs before the last fixes took 114 to 153 s with chosen delays. Dropping such votes changes the inputs of
  the vote bound, and must also cover late votes and side branches. It was not built.
- Limits can differ by up to 192 heights, if a node restarts in a stall with prepare certificates, or the attacker completes
  certificates on one side. A signer that prepares between them blocks a quorum that needs it until the tip gets there.
  With four nodes, no attacker and the faults `20s drop-commits`, `601s crash 3`, `700s restart 0` and `1500s heal`, that took
  460 s. With `600s partition 0` too and the heal at 1,800 s, it took 1,310 s, and 15 s with the limit disabled.
  A recovery now also starts 192 heights above the final block, which gave 22 and 14 s. Nine more seeds took 14 to 185 s,
  three of them over 60 s. The slowest took 31 s with the limit disabled. A pause at fewer heights is not covered.
- With epochs shorter than the stall's heights, the tip cannot include the stalled epoch's certificate, so the limit keeps
  rising by one height per `2Δ`.
