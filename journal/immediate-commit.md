# Committing at once

## Problem

A signer sent its commit on `h` only once `h + 1` was prepared, so that a restored disk could not have forgotten a commit above the reported height `H`. With [pipelined votes](pipelined-votes.md) the commit
certificate then came five message delays after the proposal instead of three, and a missing next leader delayed it further.

## Options

| Option | Commit certificate | Signatures per height | Verdict |
|---|---|---|---|
| After the next certificate | `5d` | 2 | The earlier rule |
| Chained: the child's prepare also commits the parent | `4d` | 1 | Not built. A review on paper found that a forged boundary could commit itself with its own table, that two children use up the relay slots of rule F2, and that signers can split between the chained and the plain statement. All are fixable, but every receipt verifier would change |
| **At once** | `3d` | 2 | No statement changes, so all receipts verify as before |

## The forgotten commit

A restored key may now have committed at `H + 1`. A first design let it resume only on reports that are all below `H`, or on *waivers* of `H + 1`. Rule R3 instead lets it resume as before, and locks only that one prepare.
If the chain passes the height without it, nothing else happens. If the chain needs it, the chain stalls, and the stall causes the waivers. So there is one set to count, and no node stays `syncing` longer.

- A waiver postpones one commit by a height. Its timeout runs from the start of the height, not from the tip's age, or a hundredfold fall of the hash rate would waive every height.
- A trusted disk that lags behind `H` is locked too. The earlier rule also protected against one rollback that the identity check misses, and this keeps that, except for an image from the last height.
- The lock must outlive the height. A disk that became trusted at `H + 2` with `committed_height = H` could give a binding approval of a base below its forgotten commit. The model check shows that as `unrecorded-lock`.
- A commit stores its block's certificate, since no stored child carries it yet. Otherwise a restart of all nodes could leave limits above every certificate that still exists. That writes up to 53 KB per height with 800 signers (computed), which compaction drops.

A first extension of the model to rule G3 found a conflict that the protocol does not have: it let one signer stop after another had approved, although a proposal lists all pledges first.

## Gain

Simulated as in [pipelined-votes.md](pipelined-votes.md#gain), with and without this change. Submit to final, p50 / p99 in seconds:

| Delays | `delay_bound` | `vote_bound` | `certificate` |
|---|---|---|---|
| Of 800 nodes, before | 3.38 / 3.85 | 2.48 / 3.10 | 2.35 / 2.83 |
| After | 3.38 / 3.85 | 2.48 / 3.08 | 1.83 / 2.30 |
| Of 17 nodes, before | 2.95 / 3.35 | 1.83 / 2.48 | 1.60 / 2.03 |
| After | 2.95 / 3.35 | 1.80 / 2.48 | 1.33 / 1.73 |
| All 2 s, before | 13.6 / 16.0 | 13.6 / 16.0 | 13.6 / 15.6 |
| After | 13.2 / 15.9 | 13.2 / 15.9 | 9.8 / 11.9 |

The expected gain at the `vote_bound` level did not appear. That level now waits 0.5 to 0.75 s for the vote bound after the certificate, so an earlier or a chained commit cannot change it.

The restart of two needed signers at a delay of 1.25 s stalled the engines for 19 s before, and for under 15 s after. On six real nodes on a busy machine, `empty-disks-third` recovered in 8.7 s (one run).
