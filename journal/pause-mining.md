# Mining through a pause

## Problem

Honest nodes pause in a long stall (`stall-memory.md`), and an attacker need not. In a partition of one hour, a 25%
attacker builds a private branch of about 760 heights. After the heal it releases a part every few seconds, and prepares
the last block. Signers follow any prepare three heights above their tip, so the root returns to that branch before an
honest block is confirmed. Its blocks include no honest vote, so they give no anchor, and nothing becomes final.

The branch outlasts the run of 160 s that the heal starts. The nodes then pause again, and the attacker mines more than it
has spent, so the stall does not end. A review of the two rules together predicted this. The earlier test had missed it,
because its attacker published the whole branch at once.

## Changes

1. **No pause while such blocks arrive.** An honest block includes the root's certificate. A root whose chain includes no
   certificate of its last 32 heights therefore renews the run, without a limit. The attacker's branch is used up.
2. **Such blocks become overdue.** A block that was mined during the pause cannot include a later certificate. It is
   overdue `4Δ` after a root over `stall_heights` above its last included certificate. Omitted votes did not suffice,
   because a release of 32 heights puts them beyond the range of late votes.

Simulated: `fast`, four honest nodes, seed 1, a partition from 20 s to 3,620 s. The figures are seconds of recovery, each
from one run.

| Delays, interval of the releases | Neither | Change 1 | Both |
|---|---|---|---|
| Ordinary, 6 s | none within 900 | 387 | 57 |
| Ordinary, 4 s | none within 900 | | 82 |
| Chosen, 8 s | | 105 | 105 |
| Chosen, 4 s | | | 109 |
| Chosen, 12 s | | | 99 |

With the final signing rules, six runs with ordinary delays (seeds 1 to 3) recovered in 50 to 86 s. Nine of ten runs with
chosen delays (seeds 1 to 4) recovered in 65 to 107 s, and **one did not within 900 s**. No run had conflicting final
blocks or an outweighed confirmation. After partitions of 60 s and 300 s, an attacker that mined privately throughout
delayed recovery to at most 50 s (24 runs, before the last change of those rules).

## Tried for the remaining stall

In that run (seed 2, 4 s), a certificate moved the root to an honest side branch 130 heights below the tip. A trace of a
run with the same symptom showed two signers that had prepared the attacker's branch 197 heights above the new root. The
other two dropped those prepares as too far above their tip, and never fetched the block.

| Experiment; chosen delays | Result |
|---|---|
| Accept an attestation at any height if its block is validated | That run recovered in 107 s, but two of five others did not within 400 s |
| Also renew the run while the tip approaches a prepared block | One of those two recovered in 662 s. In the other, the nodes without the block paused while the rest ran |

Neither was kept. The next step would be to fetch the block of a far prepare, with a rate limit per signer.

## Rejected on paper

| Option | Reason |
|---|---|
| Follow a prepare off the root only once per stall, or only just after the heal | The attacker can make 9% of the weight prepare a far higher block at the limit. Rule P1 then blocks the quorum until the chain reaches that height |
| Refuse the blocks of change 2 | Nodes that admitted one just before the deadline would mine on a branch that the others lack |
| No pause while the root rises | A stall without commits would have no memory bound |

## Not solved

Recovery misses the 60 s target under this attack. Signers accept overdue blocks after 60 s, so an attacker that
prevents finality until then can continue while its branch lasts, as in the column for change 1. An attacker that
releases blocks so fast that no certificate forms would not trigger change 1. That takes about two heights per second
and control of the delays, and was not built.
