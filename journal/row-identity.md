# The identity of a row of `pay`

## Problem

Up to `9d47542`, `pay` identified a row by its reference, and tried to recognize every form that a spreadsheet or a wrong encoding
could make of a paid one: code page tables, month names of 13 languages, appended separators, truncated references marked by a
fee surcharge, a journal for cancellations, and locks with a padding transfer. Each review found another form. Seven known issues
came from it: five paid twice or paid a wrong amount, and two refused valid files.

## Options for a row without a key

| Option | Result |
|---|---|
| Recognize damaged copies (the old design) | The set of copies is open, and each rule also matches distinct references (`Mägi`, `Mõgi`) |
| Require a key in every row | Sound and smallest, but it breaks every existing file, also with `INV-1001` |
| Identify a row by its file and line | A reordered or regenerated file pays again |
| **Accept only cells that no spreadsheet rewrites** | Chosen. It needs no history, and the remedy for any other row is one column |

A spreadsheet rewrites a cell only if the whole cell parses as a value. A value contains only digits, punctuation, an exponent, a
currency symbol, and the words of dates and times. So one other word proves that the cell stays text. Short integers are values, but
are saved as they were read, up to 11 digits. The rule has a second line of defence: what a spreadsheet writes for a value
(`1-Dec`, `1.23457E+19`, `USD 5.00`) is refused too, so a misjudged cell mostly causes a refusal of its copy and no second payment.
Keys follow the same rule.

The rule was checked against LibreOffice 7.4: 78,131 accepted cells (every word of up to three letters, in several shapes) were loaded with
special number detection in 24 locales, and saved again. That found five-digit years (`Jan 12345`), Swedish day periods (`5 em`) and three
booleans, which are now refused. It also rewrites a number beside the locale's currency symbol (`kr 5`, `R-1`, `CHF 5`; seven symbols). Excel was not run.

We first accepted those, because every form that LibreOffice saved for them is refused. But that refusal advises a key, and the keyed copy paid again. A number beside an ISO code or a symbol
of `iso_currency` is now refused. One lower-case letter stays accepted, because keys such as `k-1` are common, and `pay` instead refuses a keyed row with its saved form (`-R 1.00`). LibreOffice was not run again.

Month names come from all locales that ICU4X compiles in, by prefix from three letters. That is 455 of the 17,576 three-letter words,
among them `OUT`, `SET` and `SUB`. Two wrong guesses: CLDR lacks `Mrz`, which German Windows writes, and it has `pay`, November in
Asturian, which would refuse the key `pay-1`. Both are named constants. A cell with four hyphens is always text: by a formula, a few in
a million UUIDs have only digits and one `e`, which would refuse many files of 200,000 rows.

A defect refuses a row only while it is unpaid, so a file that an earlier release has paid still reads `already_paid`.

A row that an earlier release has paid with a now refused reference can turn into an accepted one (`Oktober 2027` to `46661`), or get a key after a wrong code page has changed it (`GebÃ¼hr 7`).

| Option | Result |
|---|---|
| The old tables of code pages and dates | The open set again |
| Refuse any row whose recipient, asset and amount an earlier release has paid under a reference that the file lacks | Refuses every recurring rent for good, and a look-up returns all of an account's old transfers to that recipient |
| **The same, only if the paid reference is unstable, and the row's could be its rewrite** | Chosen. The index has such transfers by amount, and only from blocks before version 4, so new traffic costs nothing |

"Could be its rewrite" needs no table: a value stays a value, and text keeps its ASCII letters and digits in order. So `Miete April` after `Miete März` is paid, and `Mõgi` after an earlier release's `Mägi` is refused.

A conversion to ASCII needs no table. `9d47542` caught `Gebühr 7` saved as `Gebhr 7`, and the first version of this design paid it again, as it did `Geb?hr 7` once the refusal's advice to add a key was followed.
The index now stores a non-ASCII reference also without those characters, under the same kind of key with a flag, so a look-up still takes one range scan. `pay` refuses such a match with the same amount, and does not
recognize it, because `Счёт 7` and `7` may be two payments. Only `?` and U+FFFD make the index strip a query, so `Mägi` and `Mõgi` stay distinct.

## A reference that has settled under another id

Adding or changing a key changes the id. A keyless row with the same amount is `already_paid`, as before. A keyed row is refused, and not
recognized: `rent` with a new key may as well be next month's payment, and `already_paid` would then be a wrong answer.
`--allow-repeated-references` makes keys the only identity. It is off because a regenerated key column would pay a whole file again.

Guards are gone, so nothing excludes a concurrent transfer with another id. `pay` still waits for the delay bound and a final block above the tip
before the look-up by reference, because a partitioned node would otherwise hide a final transfer. Parsing and the look-up by id overlap with
that wait. `--ignore-other-transfers` skips only the wait. Skipping the look-up, as its name once implied, would pay the rows of earlier
releases again.

Only a common id excludes two simultaneous runs with different keys. With one id per payment, these were rejected on paper:

| A keyed row also claims its keyless id by | Why not |
|---|---|
| A `Close` or `Cancel` in the transfer's batch | Payments are skipped singly, so the transfer still settles after the keyless one. An atomic batch has only transfers |
| A `Cancel` in an earlier block | It doubles the fee and the latency, and if that run stops, the keyless file reads `cancelled` for good. Two different keys still both pay |
| A `Close` in an earlier block | The keyless run looks up again, and races as before |
| Paying under the keyless id only | The key no longer protects a row whose reference a spreadsheet changes |

So the transaction format had to change:

| Option | Result |
|---|---|
| One lock per account, which the batches of one run share | No further window entry per row, but unrelated files of one account run one after the other, and a long one starves the rest |
| A second id that skips the payment | A skipped payment has no outcome, so its client waits for the end of the window |
| **A secondary id that rejects the payment as `conflict`** | Chosen. The client sees its own rejection at once, and repeats its look-up by reference. It costs 16 bytes and one window entry per row |

Rows with one reference and different keys must stay separate payments, so the secondary id has the amount and an ordinal. Two wrong guesses: numbering a file's rows by their keys, or its paid rows
first, lets the files {a, b} and {b, c} settle three payments. Each run now takes the lowest ordinals that no settled transfer has. Every settlement then has its own ordinal below the size of its file.

### Corrected amounts

With the amount in the secondary id, an export and its correction both paid, although the search refuses them in sequence. A payment has only one secondary id. These were compared on paper:

| Option | Result |
|---|---|
| Drop the amount, and number a reference's rows | {a: 100, b: 200} beside {c: 200} pays 200 twice, because c excludes only a. The old ids prevented that |
| Send one row of a reference per round | Exact, but 600 rows of `FX settlement` take 600 rounds |
| **A lock id without the amount for a reference's first payment. Rows with other content wait for it, and then use the old ids** | Chosen. Files without a common row exclude each other entirely, and equal rows as before, in at most one more round |

The lock id also ignores the non-ASCII characters of Latin text, so `Gebühr 7` excludes `Geb?hr 7`. In other scripts that would give most rows to one recipient one id, and a round each.

That left files with a common key, drafts, and the rows of `1e56fed8` unprotected, so [locks](invoice-locks.md) have replaced it.

## Truncation

The old fee surcharge paid a possibly cut reference and then blocked its continuations, also `INV-10` after a complete `INV-1`. Now an
unpaid last row without a line break is refused if any continuation could change its payment. A test checks every prefix of eleven rows.
`--total` waives that for an amount, an asset and the reference of a keyed row, where the complete row would still match by key.
It does not for a key or a keyless reference: the total of a file cut inside it is right, and the complete file would pay again.

The marks that `9d47542` has left [still block their continuations](bugs/broker-upgrade-pays-truncated-row-again.md).

## Cancellations of earlier releases

They name a lane and no row. Reading the old journal fails on another machine, and the file's modification time fails for a copy. So the
index reports the lanes with such a cancellation, and `pay` refuses the unpaid rows that map to them. The cost is a false refusal of 1 in
1,024 new rows for each lane (2 with a key), until the account's scripts pass `--ignore-cancellations`, which never pays a cancelled id.

## Value dates

Holding future rows back would give exit code 0 to a file that is not paid, or need a new status. `pay` refuses the file instead. It reads
only `YYYY-MM-DD`, because `05/01/2027` has two readings.

## Speed

`scripts/time_pay.py`: 200,000 new keyed rows to 100 recipients, real processes of a release build, 4 nodes and `pay` on one machine with 32 cores,
which other builds kept at a load average of 40 or more.

| Version | First run | Repetition |
|---|---|---|
| As first written (3 recipients) | 16.1, 17.8, 14.3 s | 6.1, 5.0, 3.9 s |
| The wait starts before parsing, and absent columns are looked up once | 13.2, 10.8, 14.0 s | 4.4, 4.1, 3.5 s |
| With a faster index and client; load average 46, 42 and 64 | 10.8, 8.9, 17.2 s | 3.1, 3.7, 4.6 s |
| The same with 1.5 million rows; load average 78 | 86 s | 40 s |

The two changes were not timed apart, and the load varied. The profile of `pay` is flat: about 7 s of CPU, of which parsing takes 1.7 s. The rows
settle in five blocks. A repetition needs only the look-up by id.

## The checks of `pay`, as built

- **Accepted:** ASCII text with a word that no date or number contains (`INV-1001`), a UUID, or an integer of up to 11 digits without leading zeros.
- **Refused:** other numbers, amounts (`kr 5`), dates and times in any language (`Okt 27`, `OUT-1`), booleans, non-ASCII, `?`, `"`, a leading symbol, a trailing `,` or `;`.

`pay` also looks up each unpaid row's recipient, asset and reference among all transfers, after waiting 2 s and one block for recent ones. A
[secondary id](../docs/ledger.md#batches) makes concurrent runs with other keys repeat that check. A later `transfer` is not excluded.

| Already settled | Result |
|---|---|
| The row's id, with other content | Refused |
| A keyless row's reference | `already_paid`, or refused if the amount differs |
| A keyed row's reference, under an id that no row has | Refused: the key may have changed |
| The row's amount, with a reference that had further non-ASCII characters, or by an earlier release with one that a spreadsheet may have turned into the row's | Refused. Restore the reference, or use a key and the first option below |

| Option | Use | Risk of paying again |
|---|---|---|
| `--allow-repeated-references` | Keyed rows whose references recur | A row whose key has changed |
| `--ignore-other-transfers` | Skips the wait | A row that another program has just sent |
| `--from-height H` | No node has the earlier history | A row paid there |
| `--ignore-cancellations` | An earlier release's cancellation names only a lane, which blocks 1 in 1,024 rows | Such a cancelled row |

| Rule | Reason |
|---|---|
| Amounts are in major units: `1234.5`, `1.234,50`, `$5`. Write `1.2340` for three decimals | `1.234` has two readings |
| Between commas, an amount with a comma is quoted. No row is longer than the header | `1,250.00` could be two cells |
| An unpaid last row ends in a line break, unless no continuation could change it | `1.25` may be cut from `1.250.000` |
| `--total ASSET=AMOUNT` must equal the sum. It replaces that line break, except after a key, a keyless reference or a date | Only a total reveals a cut between rows |
| A `value_date`, or a similar column, is empty or a `YYYY-MM-DD` that has begun in ledger time and `--time-zone` | `pay` does not schedule |
