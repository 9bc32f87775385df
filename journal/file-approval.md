# Approving a payment file with several keys

## Problem

`pay` refused an account with a threshold above 1, and a draft had one payment. People need hours to sign, while a batch is valid for 256 heights after the look-up of its ids.

| Option | Result |
|---|---|
| Fund a working account with one draft | What the manual advised. The signers approve a sum and no recipient |
| Plain transactions in one lane | They last, but have no ids, so a second draft of the file pays again |
| Sign each batch for a series of future checked heights | Whoever holds the file can send one copy per window |
| Sign without the checked height, and let a delegate add it | A new ledger rule, and the delegate could repeat the file |
| Retain one id per batch | Stops a repeated batch, but not a row that another draft has paid over 256 heights earlier |
| **Retain every row's id, and sign ordinary long-lived batches** | Chosen. No new ledger rule. It costs 100 fees per row and day (formula: 200 NIL for 200,000 rows) |

The retentions come first, and the checked height is that of a second look-up after them. A record covers only 256 heights before itself, so the other order would limit a file to what 256 blocks can retain.
The deadline counts from before the first retention, so 24 hours cost one day and not two.

## What a signer relies on

One command signs one message per 256 rows. It prints totals that it derives from those bytes, and refuses a draft with any other action, sender or repeated id.

The first design left `draft check` optional, as for single drafts. A model-run review showed that a preparer, who needs no key, could then give a paid file a fresh checked height and have it approved again. Its rows would look
right to a signer who knows the file. So `sign` checks by default, and `--offline` is off.

At first a long-lived batch had no secondary ids, so two drafts that gave one invoice different keys both paid if they were sent at once. [The fix](gateway-check.md#one-row-two-keys) doubles the retentions, and with them the costs and the times of preparing on this page.

## Sending

The client resent one signed batch per group, with one connection each, which would be 782 connections for 200,000 rows. A group now takes 16 batches, and 50 groups run at once.

## Measurements

Real processes of a release build, 4 nodes, on 32 cores that other work kept at a load average of 20 to 73.

One run of `scripts/time_pay.py --mode draft`, with 200,000 rows and 2 of 3 keys, took 58 s to prepare, 1 s for each signature and 9.9 s to pay. Blocks admit 4,000 new retention records per second, so preparing cannot take under 50 s (formula).

That first version put all retentions into the mempool at once, where they preceded everyone's payments to new accounts. It now keeps 16,384 pending, each chunk with its own timeout. With 100,000 rows, alternately:

| Version | Preparing | Its CPU time | Another account's transfer to a new account, 10 s after the start |
|---|---|---|---|
| All at once | 32.8, 32.2, 32.8 s | 6.0, 5.6, 5.2 s | 22.3, 21.6, 22.3 s |
| Sliding window | 32.3, 32.1, 31.7 s | 3.1, 2.7, 2.8 s | 3.8, 3.8, 3.7 s |
