# Locks on invoices

## Problem

A transfer looked up the row of `pay` with its recipient, asset and reference before it signed. A row that settled afterwards, or that a cut-off node lacked, was paid twice.
Only the ledger can close that gap. But two transfers with one reference and different keys are two payments, so they must not exclude each other, while each must exclude a row.
Two more double payments came from the [lock id of rows](row-identity.md#corrected-amounts): it excluded no row of `1e56fed8`, and it protected only a reference's first row.

## Options

Only the chosen ones were built. The others were compared by reasoning.

| Option | Result |
|---|---|
| A new final block before each signature | Doubles the latency, and leaves the race |
| The row's id as the transfer's secondary id | A row that comes second is skipped, and waits 256 blocks for an outcome. Keyed rows are not covered |
| The row's lock id, and a retry after a conflict | Equal references reject each other. With `--no-wait` or a draft nobody retries, and a gateway of `1e56fed8` reports the rejection as the key's outcome while another retries it |
| A flag or a second field | Earlier clients could not verify the receipt of an ordinary transfer |
| The ledger derives the invoice from the reference | Puts Unicode tables into consensus, and charges every payment |
| **Secondary ids with a prefix are shared or exclusive locks** | Chosen. It needs block version 5, and no format change |

Symmetric ids cannot do it: two transfers need disjoint ids, and a row with only two ids must meet those of every transfer.

A conflict now always means that a row of the invoice has settled. A client names a keyless row, and signs again after a keyed one. A gateway has one attempt, and reports `conflict`.
A client looks the row up again before any later signature, because the lock covers only the heights above the signed one.

## Rows with one reference

A run takes the lock exclusively with one row. The others follow with a shared lock, but only while the last row of that reference was paid by this run. Any other run must take the lock before it pays, which rejects
the pending followers, and their run then searches again. So files that share a paid row exclude each other too, and 600 rows of `FX settlement` still take two rounds.
A run that has just lost the lock skips a round, and waits for pending followers. Without that, [copies of one run alternated](bugs/locks-further-regressions.md).

We first let a long-lived row see shared locks only inside the window, to save a retention, and [it paid twice](bugs/library-draft-without-lock-pays-twice.md).

A draft cannot wait. The ledger compares a batch with the state before it, so a draft puts up to 256 rows of one lock into one batch.

## Rows of `1e56fed8`

Their secondary id is a hash of the invoice, the amount and an ordinal, from which the ledger cannot derive the lock. Before version 5, `pay` therefore uses exactly those ids.
From version 5 on, every such id conflicts with every exclusive lock of its account, and the loser searches again. The loser pays the fees of its rejected rows, and frequent runs of one release can starve the other.
A state record per account has the last height of each kind. Shared locks are exempt, since a gateway cannot retry, so a signer refuses a long-lived draft without locks.

We first kept those heights in the window and exempted long-lived drafts, because any unrelated run of the other kind ends a draft. Such a draft then [paid twice](bugs/locks-retained-draft-ignores-other-release.md).
A false rejection is the smaller harm. A height per recipient would make it rarer, but add a record for most rows.

## Cost

A transfer with a reference has 16 more bytes and one more entry in the window. If that entry counted toward a block's 98,304 ids, the profile `k51` would carry only 3,277 such transfers per second, so it does not.
The bound on the window's memory therefore doubles, to 1.9 GB (computed). A block records each lock once, because repeated keys would make the window's look-ups linear.

Release builds on four real nodes and a shared 32-core VM, at load averages of 74 to 173. The builds alternate, and differ in more than the locks. The gateway and the Rust SDK were not timed.

| Figure | `3123b573` | `70a8a510` |
|---|---|---|
| Python's `send_transfers` of 50,000 invoices (s) | 7.6, 6.1, 7.4 | 8.8, 7.6, 7.9 |
| Its CPU time (s) | 7.3, 6.5, 6.4 | 7.7, 7.1, 6.6 |
| `pay` of 200,000 rows after that (s) | 8.9, 9.4, 10.3 | 10.0, 10.2, 11.4 |
| The same on a new network (s) | 9.7, 9.9, 9.4 | 9.3, 9.8, 9.6 |
| The ledger threads of all four nodes in that run (s) | 1.63, 1.51, 1.53 | 1.95, 1.89, 2.01 |
