# An independent check of payment ids

## Problem

Payment ids promise that a key pays at most once, and that every reported outcome matches the chain. The tests of each part were written
by its author. A model that had written none of the code ran this check, with real processes of the dev profile on a 32-core
VM at load averages of 37 to 88.

## Method

`scripts/check_payments.py` runs four nodes with epochs of 20 heights. Two prune, and one of those is also restored from a backup or
emptied. The faults are kills of one or all nodes, pauses, partitions, and deleted or damaged payment indexes. Brokers use the CLI and the
Python SDK from three state directories, through one or two random nodes. Half of their calls have a kill timer of up to 4 s.

Each intent has its own reference. The checker decodes `/v1/blocks/{height}/raw` as the manual specifies it, so it uses neither the SDK nor
the index. The recipient's balance on every node confirms the decoding.

| Promise | How it is checked |
|---|---|
| A key, a row or a keyless `--retry` pays exactly once | Settlements per reference, also after repeating old keys beyond the window |
| A cancelled key never pays; offers with one key settle once | Outcomes per id, in races |
| Exit codes and outcomes are true, also with deadlines, overdrafts and other content | Each call against the final chain |
| Replayed bytes have no effect | Every final transaction is resubmitted to every node |
| A node without the history says `unknown` | Every id on every node |
| Followers and statements credit only settled payments | Their rows against the chain |

## Chaos runs

| Run | Nodes and CLI | Seed | Faults | Intents | Calls | Killed calls | Result |
|---|---|---|---|---|---|---|---|
| 1 | `9da46951` | 1 | 18 | 963 | 2,183 | 663 | 3 false exit codes |
| 2 | `7cf01e5b` | 2 | 27 | 1,580 | 5,276 | 1,432 | 10 false exit codes |
| 3, 4 | `2b425639` | 2, 3 | | | | | Halted, and not checked |
| 5 | `c32df1d0` | 4 | 27 | 1,444 | 5,040 | 1,422 | Passed, although it lacked the fix of the halt |
| 6 | `d1cdd18b` | 2 | 27 | 1,297 | 4,315 | 1,194 | Passed |
| 7 | `d1cdd18b` | 3 | 27 | 1,557 | 4,382 | 1,304 | Passed |
| 8 | `d1cdd18b` | 5 | 27 | 1,148 | 4,291 | 1,180 | Passed |
| 9 | `cc14badc` | 6 | 27 | 1,581 | 5,250 | 1,393 | Passed |
| 10 | `cc14badc` | 7 | 9 | 451 | 1,358 | 363 | Only the injected double payment |

The seed fixes the order of the faults, but not their timing. Only 3 of the 101 boundaries of runs 6 to 8 had a longer proof, so the unit test
`the_proof_of_a_client_neither_requires_nor_contradicts_blocks_above_its_boundary` is the evidence for that fix.

Runs 1 and 10 had `--inject-double-payment`, which the checker reported. Run 1 also reported three unpaid keyless intents. That was the script's
error: it did not repeat a call that had sent nothing.

## Finds

| Find | Evidence | State |
|---|---|---|
| **A client's proof halted honest nodes.** The proof of a boundary can end in the old signers' extension, which becomes uncles. A node that received it while behind later compared those headers with the new epoch's blocks | Runs 3 and 4, at heights 61 and 641. The nodes of run 3 had the same blocks 61 to 69 | Fixed: a certificate decides only up to its boundary |
| **A call reported "not made", and its payment then settled.** It failed on a pending attempt with other content, while its own earlier attempt was pending on another node. The advice to use another key would pay twice | Runs 1 and 2, and a staged partition | Fixed: the call waits |
| **A restored state directory paid twice.** An earlier release's open journal entry continued under a random id | 11 of 12 entries. The twelfth was lost by a retry that was killed after 20 ms | Fixed: the id follows from the entry |
| **That fix paid twice**, because the CLI and Python derived different ids | 2 of 2, Python killed and then the CLI | Fixed |
| **`pay` reported a paid row as cancelled.** It listed the row's unused id for a row that another id had paid, and `cancel` accepted that id | Rows of `9d47542` and `c5a38ba` | Fixed |
| `--total` accepts a file that is cut inside its last key. The whole file is then refused, or with `--allow-repeated-references` would pay that row again | A dry run of the cut file | Open, [by design](row-identity.md#truncation) |
| A node that prunes and then loses its index answers `unknown` for the affected accounts from then on | The nodes 2 and 3 in most runs | Open: safe, but another node must keep the history |

My wrong guess for the halt was state shared between two concurrent runs. The rival hash turned up in the stored epoch proof instead.

## Attempts that found nothing

- **Upgrade.** With each of `9b2e6f3`, `c5a38ba` and `9d47542`: paid and open files, transaction files and offers, and, where the release has
  them, keys, journals and drafts, from the CLI and Python. All were repeated at once after the upgrade, with old clients, with new clients,
  and through a node that had joined from a snapshot. Nothing was paid twice, at `9da46951` or `c32df1d0`. Old clients can no longer send
  keyed payments or files, and an unsent draft of `c5a38ba` or `9d47542` never settles.
- **Handmade batches** with skipped, rejected, expired and settled payments: followers, statements, `find`, receipts and `pay` credited only the
  settled ones. Batches with a used id, an old `checked_height` or a false long-lived flag were refused.
- **Beyond the window:** second offers, withdrawn offers and keyed drafts after 85 s, and calls that were suspended or sent to a node 297
  heights behind. Each key paid once.
- **Twelve kinds of damage** to a pruned node's index of 4,000 payments, including old copies: every answer was `final` or `unknown`.
- `from_height` above a payment's height still reported it. A full standard output changed no exit code to "not paid".
- The examples of the payment, bulk payment, exchange, account key and Python pages ran as written, except a statement of a future month.
  `transfer --queue` did not exist.
- `scripts/check_promises.py --rate 100` passed its fault schedule at `9da46951` and `cc14badc`, with 25,160 and 24,792 transactions.

## Repeated at `b89b1c6`

A model that had changed some of the clients ran this, with a release build.

`scripts/check_payments.py --seed 11` passed with 27 faults, 1,065 intents and 3,251 calls, 965 of them killed.

Each release's own binary and SDK then left payments on its own devnet: paid, settled without a report, or sent only to a node that was cut off. They were transaction files and rows, and from `c5a38ba` on also keys, keyed rows and journal entries,
from the CLI and Python. After the upgrade, each was repeated three or four times: with the new CLI or SDK, from a copy of the state directory, and, except for journal entries, without that directory and with the old client.

| Release | Cases | Paid once | Paid twice | Unpaid |
|---|---|---|---|---|
| `9b2e6f3` | 6 | 6 | 0 | 0 |
| `c5a38ba` | 29 | 29 | 0 | 0 |
| `9d47542` | 29 | 28 | 0 | 1 |

The unpaid one is a guarded transaction file that no block had, which `transfer` reports as never settling. An earlier series also had that case under `c5a38ba`.

| Find | State |
|---|---|
| `9d47542` kept a reported journal entry while a retry of it had not learnt the outcome. The Rust client ignored that marker, so an identical call was a new payment. Found by comparing the two SDKs | Fixed in both |
| The history checker reported four false violations for three concurrent runs of `pay` beside a recorded load | Fixed: it replays secondary ids, and passes that history |
| The CLI of `9d47542` cannot connect to an upgraded node, because the parameters have new fields | Clients must upgrade with the nodes. So the last fields of the shared lanes were removed too, which ends the `balance` of `c5a38ba` as well |

## Instructions and files under faults

Queued transfers, trades, holds and ISO 20022 files had never run while clients and nodes were killed. `scripts/check_instructions.py` runs them under the same faults and kill timers,
through the CLI, the Python SDK and the gateway. A model that had written none of the product wrote it from the manual. Each intent has new accounts, so their balances show exactly what it has moved.

| Race | Promise |
|---|---|
| Three queueings of one key, its funding and its cancellation; a queue of 3 s against its funding | It settles at most once, and never after a cancellation |
| A cycle of up to five accounts without funds | Netting settles all of it |
| Two offers with one key, against the funding, a withdrawal, one or two voids, or the deadline | Both legs of one offer move, or none |
| Three posts and a void of one hold, against its expiry and the sender's spending | One decision takes effect, and no balance is negative |
| 300 rows as pain.001 twice, as CSV and as a transfer; scheduled rows around their execution time; a cancelled row | Each row pays once, and every pain.002 or results file is true |
| Two returns of a queued transfer | One pays |

Exit codes, outcomes, the balances on all nodes, the CSV and camt.053 statements and a sample of receipts are compared with the raw blocks. Each of the 9 checks must also detect a falsified copy of the record.
These are all runs, at load averages of 20 to 770, except one that was stopped because the script could not parse the gateway's address.

| Seed | Build | Faults | Intents | Calls | Result |
|---|---|---|---|---|---|
| 1, without the gateway | `88716611` | 9 | 86 | 917 | One error of the script (1) |
| 2 | `88716611` | 27 | 250 | 2,833 | Passed |
| 3, from here with receipts | Development | 18 | 175 | 2,180 | **4 wrong exit codes of `return`** |
| 4 | `970580cb` | 36 | 265 | 3,224 | Passed |
| 7 | `b89b1c64` | 27 | 217 | 2,708 | Two errors of the script (2, 3) |
| 7 | `b89b1c64` | 27 | 215 | 2,838 | One error of the script (4). The corrected check passes on the same record |

1. It expected `void` to exit with 0 only for a cancellation. Its help says that 0 means that no funds move, which includes an expiry.
2. It did not repeat a funding that had exited with 3 while all nodes were down. One queued transfer therefore stayed open. The raw blocks showed that its account was never funded.
3. It read the SDK's `RejectedError` for the void of a hold that was past its deadline as "settled".
4. A killed call had queued a hold of 6 s. The next call reported its expiry with exit code 1, which is true, and the check expected 0.

| Find | State |
|---|---|
| `pay` and `return` exited with 1 if no node answered, also after a killed run had paid. The other payment commands exit with 3 | Fixed in `6d8158f9` |
| `pay` compared its rows with a balance from before its node had caught up, and reported insufficient funds in 2 of 156 runs | Fixed in `b3427327` |

No run paid twice or moved a lone leg. Not covered: drafts, issued currencies, key changes, and sets of over a few hundred instructions.

`check_payments.py` passed unchanged at `970580cb` (seed 4; 1,146 intents, 3,010 calls) and at `b89b1c64` (seed 7; 1,151 intents, 3,345 calls), with 27 faults each.
