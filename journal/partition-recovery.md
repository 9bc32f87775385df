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
