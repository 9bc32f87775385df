# The order of tie-break turns

Figures are simulated seconds on `fast`, with eight honest nodes and a 25% attacker that chooses delays.

## Problem

`partition-recovery.md` ended with a stall of 90 s that had occurred by chance. The attacker `preempt` aims at it, and stalled
all of 30 runs of 600 s for over 450 s. The longest stall in an hour was 2,142 s, of which the chain's own pause was probably most.
The eleven earlier attackers had measured the rules' typical case, and said little about the worst.

A turn succeeds if all honest signers prepare its block, and none prepares a higher rival before the certificate arrives. An
attacker that fails only its own turns causes a geometric tail. One that can fail *honest* turns stalls finality without bound.

## Options

| Option | Result |
|---|---|
| Turns in wall-clock slots of `3Δ` | Rejected on paper. It has the cleanest argument, but adds 3 s to each ordinary stall and 6 s per failed turn, and a slot still needs an unused height |
| Round numbers in the statements | Not built; see `provisional-root.md` |
| Follow names on any root of the last `2Δ`, and nothing else | Rejected on paper. An attacker accelerates the chain, and has a turn among the next four heights 68% of the time |
| That, a wait after each followed name, and turns in order of height | Chosen |

| Version against `preempt`, 20 runs of 900 s | Median of the longest stalls | Longest | Overruled confirmations |
|---|---|---|---|
| All three rules | 38 | 55 | 156 |
| A root binds at once | 32 | 72 | 204 |
| No wait after a followed name | 29 | 36 | 51 |
| No order | 34 | 73 | 142 |

All rows also lack the drawn signer's second name at one height, on which this attacker's cycle depends. So the table does not show
that each rule is needed, and the wait even costs time here. They stay for schedules found on paper. For the wait, that is the third
option above. For the order, the attacker gives the signer of one height a sibling while the others build the next height within `Δ`.

Ordering the first turn too delayed it by up to 4 s after a heal. In one test a short side branch won during that time, and 180 blocks
were discarded. The first turn is therefore exempt, which gives an attacker one extra failed turn.

## A second attack: skipped turns

Another model then attacked the new rules. Its `skip-turns` signs nothing. It keeps two level branches at different heights, and each
drawn signer on the one that lacks its height. That stalled 6 of 20 runs for over 120 s, and 9 of 10 with 16 honest nodes (476 s).

| The drawn signer also names | Longest stall, 12 runs of 600 s: `skip-turns`, `preempt` |
|---|---|
| The end of the longest branch | 34, 44 |
| **That, and its ancestors that arrived with it** | 29, 38 |
| Any of its last five blocks | 29, 46 |

The first row lets an attacker skip turns by releasing two blocks at once. The last starts each stall with five names, of which the
oldest wins.

That review also removed an exception: two names of one turn had cancelled the wait, so a name of no block cost the next honest turn.

## A third attack: refused blocks

All waits assumed that a named block is validated everywhere within `Δ`. A node admits only two children per leader, and needs `3Δ` for a
third: the name, the request and the response. A third model's `refused-name` makes an eighth of the signers refuse every named block.

| Version, 13 runs of 600 s | Median of the longest stalls | Longest |
|---|---|---|
| Before | 570 | 571 |
| **The three changes below** | 38 | 62 |
| Without doubling the wait after a prepare, from the second turn on | 89 | 102 |
| Without keeping a turn open while its block is missing | 38 | 55 |
| Without waiting for a missing block that over a third has prepared | 41 | 60 |

The last two gain nothing here, because this attacker's heights take 4.8 s. On paper they are needed if the next name comes sooner.

A cache of refused blocks also worked (at most 40 s in 16 runs). It was rejected because an attacker can flush it through honest relays, and
a real node would still have to fetch the payload. The longer wait raised the median for `balance` from 28 s to 37 s, so it now ends once a
third has prepared a rival at that height.

The wait first counted from the own prepare. Signers then left it at different times, followed names that had already failed, and waited again.
Counting from the name's arrival lowered the longest stalls from 69 and 73 s (`refused-name` and `skip-turns`, 13 runs of 900 s) to 52 and 30 s
(24 runs). Adding a minimum of `9Δ/4` after the own prepare brought back 72 s.

## A fourth attack: distant blocks

A fourth model's `distant-block` gives the named block to a ninth of the signers. It stalled 9 nodes for 85 to 111 s, and 100 nodes for up to
163 s. Signers that fetched the block found it overdue, and those two hops away gave up on it.

A turn with a missing block now stays open for `9Δ/2`, and only the drawn signer checks whether a block is overdue. An attacker's turn can then
certify a censoring block, but the next honest turn includes what it omitted. Six runs of 600 s on 9 nodes then stalled for at most 50 s. Keeping
the check for the first turn gave 57 s against 54 s, and 55 s against 40 s for `refused-name`; `censor` delayed a transfer for 30 s against 36 s.

## A defect in the vote bound

A campaign then counted 2 of 8,513 confirmations as outweighed under `refused-name`, without any fault. In the traced one, a node validated a
refused block 6 s after the others, found it overdue, and still held it out when they confirmed it. An epoch boundary then discarded the root.
No final block was affected.

Confirmation had allowed `Δ` for the fetch and the short hold-out. It now allows `2Δ` and the long hold-out, and counts all siblings as one rival.
Starting that hold-out at validation raised the confirmation of an equivocated block from 9 s to 15 s. It starts at the block's first vote
instead, which gives 10 s. Under `private-fork` without certificates, eight runs of 90 s now confirm 74 blocks instead of over 80.

A review found that a first version let a censor start its own hold-out early, with a header and one vote. The hold-out now starts no earlier than
the arrival of a whole child of its parent. On paper, a withheld payload still shortens it by up to `2Δ`, or entirely under overload. No attacker
tries that. A second review found that an expired time also skipped the requirement of the siblings' support, which now always applies.

## Limits

There is no proof of liveness. Each of four attempts to attack these rules found a stall over 120 s, and none was made after the last change.
On paper, an attacker that names a rival just before an honest name still fails that one turn too.
Finality then needs two consecutive honest turns, and `n` turns lack those with a probability of about `0.58^n`. The draw is known for
a whole epoch, so an attacker can pick its worst run.
