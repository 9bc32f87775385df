# Recovery in place

## Problem

Without two thirds of the weight no epoch ends, so the table never drops lost keys. A successor network fixed that with a new
genesis, and so with a new network id, new cursors, and payments that recipients credited by hand. Seven known issues came from
clients and nodes that had to infer the link between two networks.

## Where the table changes

`epoch = height / epoch_length` is assumed by storage, sync, proofs and receipts.

| Option | Verdict |
|---|---|
| Empty blocks from the base to the next boundary, with the recovery certificate as that epoch's proof | Storage is untouched. But up to 3,600 heights pass at once, which expires every pending payment (valid for about 256 heights), and blocks without votes or leader need an exception in retargeting, ledger time and sync |
| Epochs of variable length | Every reader of heights needs an index of epochs |
| **A new table within the epoch, and a proof that carries the epoch's recovery certificates** | Chosen. Heights, epochs and stored bytes keep their meaning. Only the step from a checkpoint to a certificate changes |

## The rule

A *term* is an epoch together with the number of recoveries so far. Signing state and restart reports are ordered by
(recoveries, epoch, height).

1. `begin` durably stops the key. It gossips a *report* with a random nonce, and answers no restart request as trusted. `abort`
   erases the nonce. A disk that fails its identity check draws a new nonce.
2. A *proposal* names the recovery's number, a base, the reporters with their nonces, the attacker's share `f` from the chain, and whether it
   lowers the assumptions. Reports carry no blocks: the ordinary repair and sync already spread certificates and blocks.
3. A key approves only a proposal with its current nonce, whose base is a prepared block of its term at or above its highest commit, cut at the
   epoch's boundary. The base extends its committed block and is fsynced with the approval.
4. An approval is *binding* if the disk is trusted and the key has no other open approval. After it, `abort` is refused. It lapses once
   the node has a final block above the base.
5. A *recovery certificate* has approvals of over a third of the table, and of over two thirds of the reporters' weight.
   A node follows it by itself if the binding approvals exceed `max((1 + f)/2, min(0.4 + f, 2/3))`, with `f` at least 25%, and the proposal lowers no
   assumption. Otherwise it needs its operator's `--confirm-lost-signers` for that hash, and until then it signs and finalizes nothing.
6. Following replaces the table by the reporters, and the statements' `boundary` by `H(boundary, proposal)`. The certificate stands in for the base's prepare certificate.
   The base's child carries it, which replaces the signer window in the chain state. The new table's commits also commit the base and its ancestors.
7. A base at a boundary needs the thresholds in both tables. The reporters first commit the boundary in its own epoch, by rule E2, and the same
   certificate then applies to the next table. So epoch proofs need no new kind.
8. A key whose current nonce is in the followed proposal cannot have signed in the new term, so its disk becomes trusted.
9. A node that has not approved waits for the vote bound before its next final block, whatever its weight.

## Decisions

- **65% instead of 62.5%.** A model-run review forked the first draft: an approver that is restored from a backup resumes on the old branch with 60% of the
  reports, which need not contain an honest approver. Either rule R2 rises to `(1 + f)/2`, or the automatic threshold to `1 + f - max(0.6, 1/3 + f)`. The first would stop two restored nodes of five from
  resuming, which is far more common than a loss of 35 to 37.5%.
- **No rounds.** If operators approve different hashes, they approve again. The second approval is not binding, so only the explicit tier counts it. A split is thus never
  permanent, and no key helps two automatic recoveries.
- **Old disks** count in the explicit tier only. A trusted node refuses a base below its own commits.
- **Assumptions.** An automatic recovery keeps the reference hash rate, and `f` becomes `f/R`. An explicit one starts from the survivors as a genesis does:
  the attacker has `attacker_share` of them, and the reference rate falls to their share. With `f/R`, 35% of survivors could never finalize.
