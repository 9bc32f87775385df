# The tie-break

## Problem

An attacker can keep two branches level, and a healed partition leaves two. No block is then confirmed, so nobody
prepares. Some rule must produce a prepare certificate without confirmation, to move the root and reunite the votes.

## Prior modelling

From the design study, with 40 nodes and 2 s blocks, not rerun: choosing the branch with the smallest leader hash let the
attacker split 40% of the rounds, for a p99 of 117 s. One signer per height, drawn by weight, gave 24 s at the median and
41 s at p99 under a balancing attack. That study did not include the condition on confirmed blocks, or an attacker that
uses its own turns.

## Decisions

- **What counts as a stall.** The first rule was a timeout since the last prepare certificate. That sustains itself: a
  tie-break prepares the tip, ordinary prepares must then wait until confirmation passes that height, and if that takes
  longer than the timeout, as on `k51`, the next tie-break fires. So a rise of the highest confirmed block also resets
  the timer. This was found by reasoning; the first rule was not run.
- **The timeout** is `stall_timeout + 2T`. Block intervals vary, and are a third longer with a silent attacker.
- **The attacker's old turns.** The first implementation accepted a tie-break up to 8 heights below the tip. A 25%
  attacker has a turn among 8 heights 90% of the time and can send it early, so it could usually choose the branch,
  including a shorter one of its own. The limit is now the heights of `2Δ`, which an honest tie-break needs at worst.
- **Equivocation in a turn** splits the honest prepares of that height. The next honest turn is higher, so P1 allows
  it, and nobody has committed, so P2 does. It costs one height per attacker turn.
- **Confirmed blocks.** A signer ignores a tie-break that conflicts with a block that it has confirmed. It still
  follows once over a third of the weight has prepared the block, so a few such signers cannot deadlock the rest.

`cargo test -p nilvara-consensus liveness` covers the last three with scripted level branches.

## A failure: partly prepared rivals

The scripted tests passed, but the simulated `bounce` attack stalled finality for up to 330 s. A tie-break round takes up
to `2Δ`, and there is a new turn at every height. The attacker delivers the tie-break of a higher rival to a fifth of the
weight early, and to the rest only after the previous certificate has ended their stall. That fifth may not commit the
new root, the attacker does not, and the next attempt starts a confirmation time and a stall timeout later.

`nilvara simulate --nodes 8 --blocks 500 --attacker-share 0.25 --attack NAME`, with `--seeds 3` for `bounce` and 6 for
`balance`. The attacker chooses delays up to 2 s. Each cell is the longest stall / p99 submit-to-final.

| Rule | `bounce` | `balance` |
|---|---|---|
| None | 330 s / 301 s | 81 s / 69 s |
| A: the stall continues while a tie-break names a higher rival of the root | 129 s / 99 s | not run |
| B: follow tie-breaks for `2Δ` after a stall, even off the root | 78 s / 83 s | 50 s / 46 s |
| A and B | 90 s / 79 s | not run |
| A, and C: name no rival of a tie-break followed within `2Δ` | 83 s / 78 s | 37 s / 44 s |
| A and C, and follow no such rival either | 89 s / 87 s | 45 s / 50 s |
| **A and C, and relay two tie-breaks per height** | 46 s / 53 s | 42 s / 45 s |

B was rejected because it moves the root between branches: it reverted 31 confirmations under `bounce`, against 6 for A
and C. The second tie-break matters because an equivocating attacker otherwise shows the rival only to the signers that
it blocks. An attacker that names three blocks could do that again, which is untested. Reading rivals from prepares
instead would close that gap, but the attacker could then prolong a stall with its own signature alone.

On 24 new seeds (`--seed 100 --seeds 24`, 12,083 blocks) the longest `bounce` stall was 60 s and p99 was 56 s, with no
conflict. 109 of 12,120 confirmations were reverted; that count does not separate certificates from votes as the cause.

## A second failure: signers disagree on the stall

Stronger attackers brought long stalls back: `bounce` with three names per turn, and `equivocate` with one block per
peer. Traces of the longest stalls showed two causes.

- The stall depended on local confirmations and on rule A, so one signer could be stalled alone. It prepared far ahead,
  and with a silent attacker the other seven had no quorum.
- `fork_height` forbade the commit of a root once a signer had prepared two different descendants of it, although rule C2
  allows that. Each further tie-break round therefore undid the previous one.

Now the stall starts 12 s after the last final block, which all nodes see within `Δ`, and lasts until finality has caught
up, so every height is a new attempt. That replaces rule A and the first decision above. It needs the exact form of C2,
so a signer remembers its last eight abandoned branches. The two changes were not measured separately. All eleven large
model checks were run again, without a conflict.

| Longest stall; 9 nodes, chosen delays | Before | After |
|---|---|---|
| `bounce`, 3 × 900 s | 69 s | 37 s |
| `equivocate`, 900 s | 71 s | 35 s |
| `bounce` with a 60 s partition every 220 s, outside the partitions | 83 s | 36 s |

Not solved: when every message takes 2 s, a height takes 5 to 7 s, and recovery from a partition is a sequence of
about five such steps. Each silent turn of the attacker adds one, so some recoveries exceed 60 s. A second drawn signer
per height might shorten that tail, and was not tried. `partition-recovery.md` has the causes that were found later.
