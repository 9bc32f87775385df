# An independent check of the gateway, banking files and instructions

A model that had written none of this code ran the check. It worked from the manual and the OpenAPI schema, and read source to reuse test helpers and to fix bugs.
Everything ran on real processes of a release build: 4 nodes on loopback, on 32 cores that other work kept at a load average of 30 to 240.

## A payment service under faults

`scripts/check_gateway.py` gives one account two gateways, one of which signs through SoftHSM. 96 workers send each key to both at once: with equal content, with another amount, or against a cancellation. A fifth of the keys
have a deadline within 4 s, and a third gateway funds only most of the payments. Every key is later sent again. Meanwhile gateways and the webhook receiver are killed, and 1, 2 or all nodes are killed, one is paused, cut off or
loses its disk, or the network is split in halves. In half of its starts, one gateway has only the node that is cut off.

| Seed | Build | Keys | Final | Cancelled | Rejected | Expired | Faults of nodes | Other kills | Webhook messages | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, without a lost disk | `7da8fd74` | 3,633 | 2,595 | 646 | 244 | 148 | 14 | 42 | 4,274 | 0 |
| 2 | `7da8fd74` | 3,160 | 2,287 | 543 | 183 | 147 | 14 | 41 | 3,668 | 0 |
| 3 | `7da8fd74` | 3,410 | 2,401 | 650 | 208 | 151 | 14 | 45 | 3,984 | 0 |
| 4 | `8c494adc` | 3,353 | 2,387 | 604 | 240 | 122 | 14 | 40 | 3,984 | 0 |
| 5, `--tls` | `88716611` | 2,031 | 1,503 | 348 | 105 | 75 | 7 | 19 | 2,438 | 0 |
| 4 | `970580cb` | 3,561 | 2,584 | 635 | 201 | 141 | 14 | 41 | 4,325 | 0 |
| 7, `--tls` | `b89b1c64` | 2,663 | 1,915 | 479 | 147 | 122 | 14 | 38 | 3,219 | 0 |

Each response matched the raw blocks. The events, the CSV statement and camt.053 had the blocks' USD movements in order, and the balances added up to the cent. Each gateway's webhooks were signed and complete.
Each of the 11 checks must also detect a falsified copy of the record, in every run.

Two mistakes were the script's. It first counted a cancellation after a rejection as a second outcome, 21 times in seed 1. And it did not restart a gateway that had exited, so seed 2 needed one start by hand.

Not covered: power losses, HTTP/2 under faults, a failing token and issued currencies. [Instructions and files](payment-check.md#instructions-and-files-under-faults) have their own script. No run got a 404, so that was tried by hand.

## Tried by hand

| Area | Inputs | Result |
|---|---|---|
| pain.001 | Truncated, concatenated and edited files, wrong sums, entities, repeated elements, 100,000 levels, a comment of 200 MB, 2 GiB | Refused with the cause. Malformed and oversized ones in at most 0.02 s |
| | Three runs at once; reordered and added rows; UTF-16 and Latin-1; future dates, moved and cancelled | Each row paid once |
| Drafts of files | Two drafts at once, or 256 heights apart; an edited file or draft; one key signing twice | Paid once, or refused |
| Returns | Repeated, concurrent, by a stranger, of an open and of a partly posted hold | At most once, with the settled amount |
| Holds and trades, in the CLI, Python and the gateway | Four decisions at once, one-sided voids and cancellations, rival offers, key rotation, deadlines | As documented |
| Tokens | Limits through lists, holds, queues, decisions, offers and acceptances; 20 irregular token files | No limit or scope exceeded |

## TLS

Tried once at `88716611` with curl and OpenSSL, on an address other than loopback in a network namespace.

| Input | Result |
|---|---|
| RSA, ECDSA and Ed25519 keys, in PKCS#8 and the traditional forms; a chain; key and chain in one file | Served |
| A mismatched, encrypted or swapped key; a reversed, empty or missing chain; no TLS; a short token; a plaintext webhook | Refused at the start |
| An expired certificate; a key file of mode 644 | Accepted without a warning |
| HTTP/1.1, HTTP/2 and TLS 1.2; TLS 1.1 and plaintext | Paid; refused |
| 100 stalled handshakes | Closed after 30 s. A payment beside them took 2.2 s |
| 400 connections against a limit of 200; 300 concurrent requests for 151 keys | 429, and paid afterwards; each key paid once |
| SIGTERM during a waiting request | 202 `pending`, and exit code 0 |
| An HTTPS webhook with a trusted, an untrusted and an expired certificate | Delivered only to the first |

## Findings

| Finding | Result |
|---|---|
| Runs or drafts that gave a queued or drafted row different keys both paid it. This was a known issue | [Fixed](#one-row-two-keys) |
| `instruction post` exited with 1 and "the payment was not made" after the sender or a gateway had posted that amount | Fixed in `9a7b705c` |
| The loser of two concurrent returns with different reasons reported a reused idempotency key | Fixed: it reports the return |
| A token with `max_amount=USD:5,USD:900` was accepted | Fixed in `3f25f009` |
| Cancelling a queued payment yields two `cancelled` events, and a cancellation can follow a rejection | The first is [fixed](absent-keys.md). Refund once per `payment_id` |
| A partly posted hold reads `final` without an amount. The manual said to repeat the permanent 409 `not_cancellable` | [Fixed](absent-keys.md) |
| A gateway exits if no node answers at its start, although the manual said to restart it at any time | [Fixed](absent-keys.md) |

Four suspicions of an earlier review on paper:

| Suspicion | Observation |
|---|---|
| A lagging node causes a wrong 404 | Only briefly. A gateway whose only node was cut off answered 404 for a final payment 2 s into the partition, and `unknown` from 8 s on. With a second node it answered `final`. [Fixed](absent-keys.md) |
| Event ids collide between accounts | They do, but the manual orders them per account, and `webhook-id` contains the network and the account |
| A draft pays twice unless signing checks its ids | `draft sign` refused a paid file with a forged checked height. It signs such a draft of a single transfer, which only `draft check` refuses, as the manual says |
| A stranger's unfunded transfer makes `pay_in` 0 | It does not |

## One row, two keys

The ledger allowed a [secondary id](row-identity.md) neither in an instruction nor in a long-lived batch.

| Option | Result |
|---|---|
| Refuse keyed rows in schedules and drafts | Every pain.001 row has a key |
| Secondary ids only in instructions and short-lived drafts | Free, but the drafts that people sign over hours stay unprotected |
| **Allow both, and retain the secondary id too** | Chosen. A draft needs two retentions per row, unless `--allow-repeated-references` drops the secondary ids. It now also conflicts with a row that `pay` settles while the signers sign |

No look-up shows the secondary id of an instruction, so runs cannot count the ordinals of equal queued rows. `pay` refuses to queue such rows instead. Its checked height is now also at most that of its list of open
instructions, so a rival is either listed or conflicts.

Four tests of `pay` failed before the change. On real nodes, three concurrent schedules with different keys queued each row once, and two drafts paid each row once, 75 s after their preparation.

The ledger's model agreed with the ledger when its generator also put secondary ids into long-lived batches. But the shifted random numbers missed that test's last coverage assertion. The generator is therefore unchanged, and a separate test covers the rule.

## Times

Seconds, from three runs at `8c494adc`, at a load average of 70 to 140. All rows pay one recipient. About 2.1 s of a payment are the wait for finality, and `pay` first waits 4 s for other transfers.

| Interface | 1 payment | 20,000 payments |
|---|---|---|
| Gateway: one request; 20 concurrent lists | 2.13 to 2.25 | 2.46 to 2.50 |
| `pay` with pain.001, including pain.002 | 6.19 to 6.59 | 6.75 to 7.32 |
| Its repetition | 0.02 to 0.03 | 0.32 to 0.36 |
| camt.053 with `--payments` | 0.03 to 0.04 | 0.33 to 0.41 |
| Preparing a draft with retention | 6.39 to 6.51 | 16.6 to 17.0 |
| `draft sign`, per key | 0.01 to 0.02 | 0.11 to 0.15 |
| Paying the draft of 2 of 3 keys | 6.17 to 6.49 | 6.87 to 7.08 |

## Three changed tests

These were read, not run.

| Change | Assessment |
|---|---|
| `fce66e5d` | As strict. The assertions are the same, and one wait is new |
| `ff76bd73` | The same assertion and duration, but from 10 s after the partition instead of about 8.5 s. The code allows 8.75 s, so the old test was wrong, and the new one has 1.25 s of slack. The history check still forbids finality throughout |
| `--power-losses` in `299a3707` | Without it nothing changes. With it, a node that has had any outage may answer `syncing` for a reported outcome, without a time limit. A lower stated height or another reason still fails, and a test shows both |
