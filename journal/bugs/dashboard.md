# The dashboard said that settled payments do not exist

Found by an independent, model-run test of the dashboard in Chromium, which reported twelve faults.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A search showed a rejected repeat, and not the settled payment | It stopped at the first page with a match | It joins pages, and says when older blocks remain |
| 2 | A mistyped id read "rejected, moved no funds" | The API's answer | The API answers `unknown` for an id that it has not seen |
| 3 | "There are none" for a reference with other spacing, case or dashes | The node compared exactly, unlike `find` | `/recent?normalize=true` uses the clients' `normalize_reference` |
| 4 | A cancellation had no row, and its target read as a possible duplicate | Only transfers had rows | A row with the fee, and the word "cancelled" |
| 5 | "Risk 0" beside "not established" | The API's answer | See `leads-zero-risk-without-vote-bound.md` |
| 6 | A narrow window cut the issuer off `USD:nv1...` | The issuer follows the code | "privately issued" precedes the code |
| 7 | The balance rose seconds before the list had the payment | The cache ignored balances if there was a reference | It never does |
| 8 | "There are none" for a pending payment | Only final blocks are searched | The page says so |
| 9 | Transfers after the 50th or 200th were unreachable | Limits without a next page | All transfers of a transaction are shown |
| 10 | A reference beside an id was ignored | | A warning names the mismatch |
| 11 | A withdrawn offer read "both could settle" | See below | The page no longer claims that |
| 12 | Focus and scroll position reset with each payment | The whole table was replaced | Equal nodes and their containers stay |

**Tests.** `tests/test_dashboard_search.py`.

**Cost.** A search by reference on an account whose balance changes is repeated every second instead of every five.
`RecentEventsQuery` has one more field.

**What remains.** A withdrawn offer that nobody accepted still reads `unknown`. The ledger marks a withdrawal under the hash of
the terms, and an id has only the hash of the whole transaction, so a node would need a new index to connect them.

## Five later faults

| Symptom | Cause | Fix |
|---|---|---|
| A payment that was cancelled while pending read like one never sent | No block has its reference | A search without a settled match lists the account's cancellations, each with its payment id or slot. A look-up by key is exact |
| One issued currency pushed the references out of the window | No cell wrapped | Issued amounts and references wrap. A shortened issuer would be easier to imitate |
| A link opened its result above the visible area, without the focus | The result replaced the link | The result takes the focus, and the form scrolls into view |
| A partitioned node "does not sign", at 0 votes per second | It pauses without a quorum, and a block takes a limited number of votes | The page says that it is ready to sign, and that the rate is unknown |
| A rejected exchange named no party | One reason for both | `taker_insufficient_funds`. Plain exchanges of earlier releases keep one reason, and so does a lack of reserve |

A node could remember the references of the attempts that it drops. That was rejected: the answer would differ between nodes and vanish with a restart.
The node derives the payment id from the key, because a browser offers SHA-256 only to pages from HTTPS or localhost.

**Tests.** `tests/test_dashboard_payments.py`, and the partition in `tests/test_dashboard.py`.
