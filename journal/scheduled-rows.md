# Rows with a future value date

## Problem

`pay` refused a file with a future date, and most pain.001 files have one. The ledger can now queue a transfer until a time.

| Option | Result |
|---|---|
| Queue by default, and exit with 0 | A script that treats 0 as "all paid" would be wrong without having changed |
| Queue by default, and exit with 3 | Every normal run looks like a failure |
| **`--schedule`** | Chosen. Without it the file is refused as before, and the message names the option |

## Identity

A queued row has the same id, but its content hash covers the date. So a row matches either hash, and a settled one is still recognized by its reference after its date was removed or moved back. With a date after its settlement it is refused, because that also hid next month's rent. A queued one with another date is refused: the ledger
cannot move it, and `queued` would hide that the new date has no effect.

The look-up by reference finds only settled and pending transfers. With that alone, a file with regenerated keys would queue every row a second time. So `pay` first lists the account's open instructions, and accepts the look-up by reference only at or above
the height of that list, which leaves no gap for one that settles in between.

At first an instruction had no secondary id, so two simultaneous runs that gave one future row different keys both queued it. [That is fixed](gateway-check.md#one-row-two-keys).

## Statements

| Option for an instruction that has moved nothing | Result |
|---|---|
| Omit it | Balances reconcile, but an expired payment leaves no trace |
| `incoming` with a `change` of 0 | A reader that adds up `amount` by kind counts it twice |
| **Kinds of its own** | Chosen. The settlement is an ordinary row, so existing readers stay right |

camt.053 has only booked entries, so it omits them.

## Measurements

In [the same runs](iso-20022.md#measurements), queueing 200,000 rows took 10.1, 16.4 and 31.5 s, with 0, 200,000 and 400,000 of the account's instructions already open. The client's CPU time rose only from 6.3 to 8.8 s.
A node computed the account's positions for every page of the list, so the time was quadratic. `pay` now asks for pages without totals. On four real nodes and a shared VM, one sequence each:

| Rows, open instructions | 200,000, none | 200,000, 200,000 | 200,000, 400,000 | 1, 600,000 |
|---|---|---|---|---|
| With totals, s | 11.4 | 18.0 | 35.3 | 51.9, 50.1 |
| Without, s | 10.2 | 12.2 | 13.7 | 11.9, 11.9, 12.0 |

A run with up to 256 unpaid rows [has the node filter that list](bugs/x63-pay-reads-every-instruction.md). A larger one still reads it all.
