# Paying each row at most once

Superseded by [row-identity.md](row-identity.md), except for amounts, malformed files and statements.

## Problem

A rerun of `nilvara pay` must never pay a row twice: after SIGKILL, concurrently, on another node, with an edited file
and with no local state. The hard case is a signed transaction that the rerun cannot see, on a partitioned node or in a
socket buffer. It can settle after the rerun has read the history.

## Options

The first five were rejected on paper. Their costs are computed from a finality time of 7 s.

| Option | Result |
|---|---|
| A local journal of signed bytes | Fails when the journal is lost, or on a second machine |
| Skip the rows in the history, send the rest | Misses the unseen transaction |
| The same, in one reserved lane | The first guess, and wrong. Sequence numbers do not chain: run B wins number 0 with row X, then run A's delayed number 1, which also holds X, settles. With one transaction at a time it is safe, but 100,000 rows take 391 rounds, 46 minutes |
| A lease transaction that declares the run's sequence numbers | Safe, but one more finality round per run, and another after a crash |
| A window of 512 sequence numbers per run, a row's position fixed by its hash | Safe, one round, but a file of one row pays for 511 no-ops |
| **1,024 lanes, a row's lane fixed by its hash, one open transaction per lane** | Chosen. No no-ops, no lock, no state |

A run signs sequence number `s` of a lane only after it has read numbers 0 to `s - 1` as final, and omits the rows that
they settled. Suppose that a row settles at `s` and at `t > s`. The signer of `t` had read `s`, so it omitted the row.
The argument uses no clock, expiry or mempool state. A lagging node only yields a consumed number, and so a conflict.

100,000 rows put 98 rows in the average lane, against a limit of 256 per transaction, so they take one round. 300,000
rows take two (21 s, measured). The costs: row order is lost, a small file pays one signature per row, and an account
gains up to 1,024 lane cells.

`delayed_transactions_of_killed_runs_pay_no_row_twice` delivers the transactions of eight killed runs in random order.
With the lane made to depend on the row's index, it fails with a row paid twice.

## The identity of a row

A file hash or a row number does not survive editing. Row content with an occurrence count cannot tell a rerun from next
month's equal payment, and pays again after a corrected amount. So a reference is required, and identifies the payment
with the recipient. The amount is compared, and a difference is an error.

That makes the reference the weak point, because a spreadsheet rewrites it. Each rewrite must keep the key or be refused:

| Rewrite | Handling |
|---|---|
| `00123` to `123`, `true` to `TRUE` | Normalized |
| Digits after the 15th become zeros | The lane depends on the first 15 digits only, and a match is an error. Long serial numbers for one recipient therefore share a lane, at 256 rows per round |
| Dates, decimals, scientific notation, encoding damage | Refused by form |

These rules come from the known behavior of spreadsheets, and were not tested against one. Month names are English only.

## Which history to read

The first version scanned the account's whole history, which also recognized rows paid with `nilvara transfer`. Its time
grew with all traffic of the account, and it could not work on a node that joined from a snapshot. The proof needs only
the rows' lanes, which the store indexes, so `GET /v1/accounts/{address}/lanes/{lane}` now serves those.
`journal/client-timing.md` has the figures.

That left a wrong default: a row paid with `nilvara transfer` was paid again, unless an option restored the full scan.
The same index serves the wallet lanes, so `pay` now reads those too. The cost is zero for an account that only uses
`pay`, and does not depend on incoming transfers. With 200,000 sent transfers, half of them singly signed, a dry run of
one row took 2.6, 2.8 and 3.2 s, against 31, 20 and 32 ms with `--ignore-other-transfers`.

A large file still reads all earlier bulk payments of the account, at about 4 µs each. `--from-height` bounds that. A
local cache of the lanes would remove it, and was not built.

## Pending transfers

The compare-and-swap covers only the row's own lane, so `transfer --no-wait` followed by `pay` paid the row twice. The
regression test showed a balance of 200 instead of 100.

| Option | Result |
|---|---|
| Cancel with no-ops in the wallet lanes | Cancels unrelated payments, and cannot cover lanes that no node has seen |
| Send every transfer in its row's lane | Needs no visibility, but ends sequence order and batching, and limits a wallet to 1,024 open transactions |
| A set of paid references in the ledger | Exact, but the state grows with every transfer: 5.5 GB a day at 4,000/s and 16 bytes each (computed) |
| Wait for the pending transactions that the nodes report | Misses one that another node has just accepted |
| **Wait for the delay bound, then for those transactions** | Chosen |

A run with no unpaid row or a dry run skips the 2 s. The set to wait for is fixed once, so an account that sends
continuously costs one finality round. A transfer that is pending on the minority side of a partition remains invisible.
Only the second or third option would cover it. The second was [adopted later](idempotency-keys.md) for single payments.

## A partitioned node

The wait above was not enough when the node of `pay` was the partitioned one. On four real nodes, node 3 was cut off, a
transfer became final through node 0, and `pay` then ran against node 3. That node was not `syncing`, answered with its
old state, and accepted the row. After the partition healed, the recipient had 2.00 USD instead of 1.00, and both
commands had exited with 0. A paused node did not show this, because it caught up within the 2 s.

| Option | Result |
|---|---|
| Require a null `withheld_reason` | A node sets the reason only 8 s into a partition, and a transfer can be final by then |
| Compare the final block's timestamp with the clock | Trusts the leader's timestamp and the client's clock |
| Settle a no-op first | Exact, but costs a fee and a second finality round, about 7 s |
| **Wait for a new final block, then for the delay bound** | Chosen. Adds at most about one block interval, and the 2 s no longer overlap with reading the history |

A node that keeps finalizing blocks, but receives everything later than the delay bound, can still hide a transfer.

## Amounts

The error for `1,234` proposed "1.234 or 12340", ten times the amount. The parser also read
`1.250` as a decimal in a currency with three decimals, which is a guess. Both are fixed.

## Unicode and encodings

`Miete März` was paid three times: composed, decomposed, and after Mac OS Roman had decoded its UTF-8. The key now uses
NFKC without invisible characters. ASCII and ordinary composed references keep their lanes, but others move, and the old lane
cannot be computed from a clean row. `pay` therefore reads all bulk lanes, which gives up the saving described above.

| Option for encoding damage | Result |
|---|---|
| Refuse text whose legacy bytes are valid UTF-8 | Kept for Windows-1252. For Mac OS Roman it would refuse `l’école`, so the decoded text must also be Latin |
| Repair it, and report `already_paid` | A wrong guess loses a payment silently |
| Compare only the ASCII characters | Confuses `Müller` with `Möller`, and all Chinese references |
| **Refuse a row whose bytes in one encoding equal a paid reference's in another** | Chosen, for equal recipient, asset and amount. ASCII is compared only between intact Latin text and other text |

A damaged copy has another lane, so two runs that start together, one with each copy, could both pay until rows got
[guards](payment-guards.md).

Real processes, release builds, three runs each on a heavily loaded machine:

| `pay --dry-run` | First release | Now |
|---|---|---|
| 100,000 ASCII rows to 1,000 recipients | 0.47 to 0.52 s | 0.91 to 0.92 s; 1.4 to 1.8 s before caching address checks and skipping NFKC for ASCII |
| The same with an umlaut in each | 0.54 to 0.56 s | 2.8 to 3.0 s |
| One row, after 100,000 payments | 0.01 to 0.02 s | 0.62 to 0.66 s |

## Malformed files

The CSV library accepts any input. Counting quotation marks missed an unclosed one in the last row, and two stray ones that
enclosed several rows. Each cell is now checked against its text. Blank surplus cells had been tolerated, which hid the
shift from an unquoted `1,250.00`. Refusing every file without a final line break would detect more truncations, but editors
save such files, so only an amount that lacks decimals is refused there.

Of 186 generated variants of a payment file and the two genesis tables, one was accepted with another result: a balances
table with only a header. It is now refused. Weights such as `25.0` were refused, and are now read. Exponents stay refused,
because a spreadsheet has rounded them.

## Statements

Nodes store no past balances, so the opening balance is derived backward from the current one, and adds up by
construction. `--genesis` is the independent check. `="00123"` hides its marker in a spreadsheet, unlike an apostrophe,
but it is itself a formula, so the apostrophe was chosen.

That derivation put all vote rewards into the opening balance, so a closed statement of a miner kept changing. The node now
derives both balances, and the rewards are the difference that the rows leave. The `risk` column also changed as votes
arrived, so it shows at least the network's bound. The age goes to standard error for the same reason.
