# Recovery from a partition

## Problem

In the attack campaign's scenario `partition-chosen`, recovery took up to 107 s against a limit of 60 s, and under
`censor` votes outweighed 8 of 32,425 confirmed blocks. `tie-break.md` blamed the length of a height. That was a wrong
guess for the longest cases. A temporary trace of each node's requests, admissions, signatures, root and tip showed four
defects.

## Causes and changes

1. **Orphans expired as fast as their branch was fetched.** The censor leads most blocks of one side and sends them to
   both, so the other side holds them as a chain of orphans, each of which expires 32 s after its arrival. A
   `BranchRequest` named the parent of the lowest orphan, and the response ended there. During the round trip the next
   orphans expired. So a node gained about two blocks per 4 s, and in seed 1 it was still behind 45 s after the heal,
   mining against blocks that the other side had confirmed. A response now continues above its target with the best
   descendants, within the same 64 blocks. Orphans without expiry were rejected: a stale chain would fill its peer's
   budget. Sibling admission, eviction and the simulator's model were suspected too, and did not appear in the traces.
2. **Old blocks ended the stall.** Its end height dated from the start of the partition. The blocks from before the fork
   become final right after the heal, which stopped the tie-breaks for another 12 s. The end height now follows the tip
   for as long as the timeout is exceeded.
3. **No tie-break below an earlier tip.** A prepare certificate left incomplete by the partition can move the root to a
   branch that is ten heights shorter. A signer drew each height only once, so nobody named a block for 35 s. It now
   draws whenever the tip's height or the root changes.
4. **One early prepare blocked the quorum.** With eight honest signers and a silent 25% attacker, a certificate needs
   all eight. One that had prepared the tip of the longer branch was excluded by rule P1 until the root's branch reached
   that height, 45 to 50 s later. Now a stalled signer waits while it lacks a certified block, and the others follow a
   tie-break off the root if it is three heights above their tip. Following every such tie-break was rule B of
   `tie-break.md`, which let `bounce` move the root between level branches. No other threshold was tried.

None of these touches the safety rules or a format.

## Rejected: no confirmation while orphans hold much work

The age of a vote on an unknown block cannot be verified. Anyone could replay the votes of pruned blocks, and so stop
confirmation without any work. The rule would also not have helped, because the lagging nodes mined against the
confirmations of nodes that lacked nothing. Change 4 uses a certificate as the evidence instead.

## Results

Simulated: `scripts/attack_campaign.py run --scenarios partition-chosen --seeds 8`, which makes 64 runs. A run's recovery
is the longest over its heals. No run had a conflict. The changes were measured only in these pairs.

| Version | First seed | Median recovery | Longest | Runs over 60 s | Outweighed | Overruled |
|---|---|---|---|---|---|---|
| Before | 0 | 47 s | 107 s | 7 | 1 of 32,461 | 28 |
| Changes 1 and 2 | 0 | 44 s | 81 s | 6 | 0 of 32,395 | 18 |
| Changes 1 to 4 | 0 | 45 s | 64 s | 1 | 0 of 32,352 | 12 |
| Changes 1 to 4 | 100 | 43 s | 73 s | 3 | 2 of 32,383 | 7 |

With changes 1 to 4, the other four scenarios met every target on seeds 0 and 1.

The 60 s limit is still missed. With 2 s delays, signing resumes about 9 s after the heal, a height takes 5 s, and a block
that a tie-break selects among split votes needs 15 to 20 s to be confirmed. The traced 64 s case also crossed an epoch
boundary, which discards the root. The three cases from seed 100 on were not traced. Letting a drawn signer name an
ancestor of its tip might save a turn or two, and was not tried.

## A fifth defect: certificates that half the nodes cannot assemble

The two outweighed blocks are from `equivocate`, seed 104, and need no partition. A node keeps one attestation per
signer, height and phase. The attacker gave each half another one, so only one half reached a quorum, and it did not send
the assembled certificate. The roots differed for over 9 s, which breaks the delay assumption. A peer that relays a rival
attestation is now sent the certificate whole. Keeping two attestations per signer was rejected, because an attacker can
sign three.

`equivocate` on seeds 100 to 107 then had 0 of 4,046 blocks outweighed, and a longest recovery of 46 s. The change alters
those runs from the first equivocation on, so this is weak evidence. A unit test covers the mechanism.

## Second round

In the full campaign, 5 of 320 runs still exceeded 60 s: `silent` seed 21 (60.3 s), `censor` 24 and 32 (60.3 and 61.3 s),
and `bounce` 27 and 34 (73.5 and 67.4 s). Traces of the three longest, and of the common path, led to six more changes.

5. **The backlog of late votes displaced the anchors.** After the heal, blocks are full of the losing side's votes,
   oldest first. A node's recent votes were in no block, so its anchor stayed old and all of the partition's votes counted
   against every block. In `censor` 32, confirmation advanced one height per 2.5 s for 27 s. A full block now takes the
   votes on the last two heights first. A first version selected by timestamp, which an attacker can forge.
6. **The branch cost a round trip.** A new peer got two blocks, and requested the rest. It now gets up to 64 at once.
7. **A tie-break skipped the heights below it.** Only a certified block can be committed, so confirmed ancestors waited
   for the named block. In `bounce` 27, signers that had prepared its child could not prepare it either. A signer now
   also prepares the three heights below a tie-break.
8. **A prepare far above the tip had no tie-break to follow.** In both `bounce` runs, a certificate from the partition
   moved the root down by 10 to 16 heights, just after some signers had prepared the old tip. Change 4 needs a tie-break
   that names their block. Now the prepare itself counts.
9. **An epoch boundary discarded the root**, which cost `censor` 32 about 12 s. The new epoch now prepares it again.
10. **Heartbeats waited for their interval.** A new connection now advances the next one, at most to twice the rate.

Simulated with 9 nodes, chosen delays, `epoch_length=120`, and the campaign's two partitions every 260 s: `silent`,
`withhold`, `balance`, `bounce` and `censor`, seeds 100 to 109. Each row has 280 to 352 heals; a fifth of the runs were lost
at random. The cost is the mean difference from the first row on the same seeds, with its standard error.

| Version | Cost | p99 of the heals | Longest |
|---|---|---|---|
| All changes, and the three rejected below | mean of 28 s | 42 s | 47 s |
| None | 6.7 ± 0.5 s | 56 s | 68 s |
| Without 5 | 2.3 ± 0.4 s | 49 s | 67 s |
| Without 6 | 2.3 ± 0.3 s | 44 s | 63 s |
| Without 7 | 1.2 ± 0.4 s | 46 s | 67 s |
| Without 8 | 0.0 ± 0.0 s | 44 s | 46 s |
| Without 9 | 0.3 ± 0.2 s | 43 s | 47 s |
| Without 10 | 0.8 ± 0.4 s | 45 s | 55 s |
| Without naming an ancestor of the tip in a recent turn | 0.0 ± 0.4 s | 42 s | 50 s |
| Without extending the stall to the first followed tie-break, and always preparing the boundary | 0.1 ± 0.3 s | 41 s | 44 s |

The last two rows gain nothing, and those rules were dropped. Changes 8 and 9 concern cases too rare for this sample, and
stay for their traces. None of the six touches the safety rules or a format.

## Confirmations at the partition's fork

A stricter checker then counted 7 of 37,207 confirmations as outweighed in the same scenario. In five of six traced runs,
a node confirmed its own side of the partition's fork 8 to 14 s after the heal. It had the other side's blocks, but not
all of its votes, and it had never lost every peer, so its anchors had stayed. The sixth was a change of root at an epoch
boundary.

11. **The return of an absent quorum now discards the anchors.** This is for correctness, and costs time: no block can be
    confirmed until its parent includes a vote from after the heal. Sending all the votes instead was not tried, because
    a node could not tell when it has them. A side that keeps a quorum, if only with the attacker's heartbeats, keeps
    its anchors too.
12. **A signer named a rival of a block that it had just prepared** with a third of the weight. The wait of `2Δ` applied
    only after a tie-break, and now applies after any prepare in a stall.
13. **Change 8 ignored the other side's branch as overdue**, which excluded two signers for 30 s in `silent` seed 115.
    Overdue blocks are now eligible for `4Δ` after signing resumes. An attacker alone cannot suspend signing.
14. **A boundary made signers confirm again** what they had just committed, which took `2Δ`. They now repeat the commit.

| Version; `silent`, `bounce`, `censor` and `equivocate`, seeds 100 to 111 | Mean recovery | Outweighed | Overruled |
|---|---|---|---|
| With 12 | 27.6 s | 0 | 26 |
| With 12 and 13 | 27.2 s | 3 | 20 |
| With 11 to 13 | 29.7 s | 0 | 0 of 12,960 |

Change 12 alone left the mean unchanged, and lowered the longest of 440 `bounce` heals from 56.5 s to 47.9 s. Change 13
lowered the longest heal of its traced run from 54.5 s to 40.0 s.

Change 11 left a gap: blocks can arrive before the heartbeats, and in `withhold` seed 123 four nodes confirmed their own
side in that second. Two more changes followed.

15. **A node has no anchors for as long as its quorum is absent**, so it confirms nothing in a partition.
16. **Signing resumes as soon as a timely quorum returns.** The wait of `2Δ` protected confirmations, and without anchors
    none is possible that early. On `silent`, `withhold` and `bounce`, the mean fell from 33.7 s to 32.6 s, and the heals
    over 50 s from 6 of 768 to 3 of 1,728.

Naming an ancestor in a recent turn was tried again on top: the same mean, and 1 of 1,728 heals over 50 s, with 50.8 s
against 56.5 s at worst. That difference is within chance, so the rule stayed out. It would help when the attacker has
the first turns after the heal, as in `silent` seed 109.

## Rejected: slower tie-breaks

Under `bounce`, two turns can fall within `Δ`, and a signer that prepares the second cannot commit the first. Four rules
against that did not help, and those that wait overruled more confirmations. The columns are for `bounce`, with 640 heals
(440 in the last row, whose own baseline was 44 s, 57 s and 45).

| Rule | p99 | Longest | Overruled |
|---|---|---|---|
| None | 41 s | 58 s | 13 |
| Follow no rival of a lower tie-break that arrived within `2Δ` | 41 s | 70 s | 5 |
| The same, and follow each tie-break only `Δ` after its arrival | 46 s | 74 s | 47 |
| The same, except for the stall's first | 41 s | 54 s | 32 |
| Name a block only `Δ` after the tip has reached its height, except for the first | 45 s | 57 s | 102 |

## Results on new seeds

Simulated with changes 1 to 16: `scripts/attack_campaign.py run --scenarios partition-chosen --first-seed 1000 --seeds 32`,
which has ten attacks with 1, 10 or 100 keys. In 320 runs with 160,646 final blocks and no conflict, a run's longest
recovery had a median of 35.6 s and a maximum of 50.3 s (`bounce`, seed 1005). It had been 44 s and 73.5 s.

The checker counted 15 of 160,803 confirmations as outweighed, in `withhold` seed 1023 and `cold-block` seed 1029. In both,
a tie-break had certified a lighter branch, and an epoch boundary then discarded that root. The tips moved to the heavier
rival before change 9 had certified the root again. The theorem excludes a change of root, and none of the blocks was final.

17. **The fork choice now stays on the block whose commit certificate ended the epoch**, until the new epoch has a root.
    Both seeds then have no outweighed confirmation. A prepare certificate would not do, because those can conflict.

## The 15 s profiles

| Simulated, from seed 1000 | Before change 5 | With changes 5 to 16 |
|---|---|---|
| `k51`, chosen delays, 400 runs of 100 blocks: runs with a stall over 120 s; longest | 37; 184 s | 4; 142 s |
| `k51`, `partition-chosen`, 32 runs: median and longest recovery | 106 s, 144 s | 115 s, 145 s |
| `one-block`, the same | 67 s, 135 s | 75 s, 90 s |

The medians after a partition rose, presumably because change 11 waits for a block with new anchors. That stays: the
earlier confirmations were outside the theorem's assumptions. Two rules against `k51`'s stalls failed:

- A stall timeout of `stall_timeout + T` instead of `+ 2T` gave 24 stalls over 90 s instead of 15, in 70 runs.
- Preparing the own chain below the heights that a tie-break can name gave 3 stalls over 120 s instead of 1, in 240 runs.

An attacker knows the draw for the whole epoch, and can wait for several consecutive turns. At 24 s per height, only more
than one round per height would bound that, which changes rule P1 and was not tried.

## Old blocks restarted the stall timeout

In `equivocate` seed 5024 (66 s), no tie-break had failed: none was named for 30 s. The attacker had given each node its own
block. The three blocks below that fork became final about 10 s apart, and each restarted the timeout of 12 s.

18. **A node is also stalled 12 s after its tip first passed the root's height.**

Simulated with chosen delays: `equivocate`, `bounce`, `mixed` and `combined`, seeds 0 to 20, with 672 heals per row.

| Rule | Mean | p99 | Longest | Overruled |
|---|---|---|---|---|
| 18 | 27.7 s | 44.4 s | 58 s | 7 |
| The same with the final height instead of the root's | 27.3 s | 40.2 s | 55 s | 2 |
| 18, and follow a tie-break on a root of the last 2.5 s | 27.8 s | 41.5 s | 47 s | 14 |
| 18, and follow any tie-break above the root's height | 27.9 s | 41.5 s | 47 s | 12 |
| Rows 2 and 3 together | 28.1 s | 42.2 s | 64 s | 0 |

The differences are within chance, so the smallest change stayed. The last row's slowest heal shows the limit of all of them:
the attacker had 8 of the 14 turns that followed it. Each such turn costs a height, so recovery has a geometric tail.

Change 18 also helps without a partition. Under `withhold` with ordinary delays (7 nodes, 300 s, four seeds), p99 fell from
23.5-24.0 s to 18.1-18.5 s. On ten attacks and three seeds, with only this rule switched, the worst p99 fell from 23.5 s to 20.5 s.

## Two uses of hidden certificates

The next campaign (seeds 7000 to 7039) showed that calling the whole tail chance was wrong. Two of its three slow recoveries were
chance: the attacker had 5 of 7 turns (`equivocate` 7008) and 8 of 9 (`silent` 7030). Two other traces can be repeated at will.

- `mixed` 7028, scenario `chosen`, a stall of 90 s. The drawn signer prepares its own name at once. The attacker then releases a
  certificate on a sibling of its parent, so the others never follow. That signer has used up the height, the next certificate
  needs the attacker, and it hides that one too. Row 3 above addresses exactly this, and had lowered the longest stall from 58 s
  to 45 s. It also doubled the overruled confirmations, and the signer's second name then conflicts with its first.
- `mixed` 7016, a recovery of 77 s. All signers had prepared height 141, on two branches. A certificate for height 131 from the
  partition's start then moved the root, and P1 blocked every prepare for 53 s. Change 8 needs an unprepared height, so it does not
  apply. An untried remedy is to ignore a root in the fork choice once over a third has prepared several heights above it on other
  branches. That changes the definition of the root in the vote bound.

`turn-order.md` and `provisional-root.md` have the attackers for both, and the rules that replace changes 3, 4 and 8.
