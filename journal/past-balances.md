# Balances at a past height

**Problem.** The ledger holds only the newest state. A statement derived its opening balance from the current one, so the client
downloaded every later row. Vote rewards are in no row, so later rewards also leaked into a closed range.

The first fix moved the subtraction into the node and added the rewards. That was right, but it read every later block's votes,
even for an account that had never mined or paid. An old statement of a quiet account would have become slower than before.

| Option | Cost (computed, not built, except the last) |
|---|---|
| Store each touched balance with each block | Up to three rows per transfer, on the ledger thread |
| Index each block's net change per account and asset | Doubles the index. A query still grows with the later blocks |
| Totals per span of heights, at several levels | With a million senders a short span is as large as its rows, about a third more disk. A long one leaves millions of rows at its edges |
| Keep old snapshots | The whole state per snapshot |
| Sample the ledger's balances | Chosen. At most 16 transactions and 48 accounts are read per block, at any load, off the ledger thread |

## Samples

After a block becomes final, the server picks one transaction per 64 KiB, by the block's hash, and records its parties' balances.
An account is sampled in proportion to its rows, so the expected number of its rows up to its next sample does not depend on the
account or on the age: about 360 single transfers, and more once blocks exceed 1 MiB. A query subtracts only those.

A sample is only a shortcut, so nothing needs recovery, and a missing or damaged file costs time alone. The worst case is an account
with one row in each of many full blocks, each of which is decoded whole.

## Vote rewards

Samples do not help a quiet account, whose next sample may be a year away, and any account may have mined. So the votes per miner
are cached for aligned spans of 256 and 16,384 heights. A query reads at most 510 block bodies and 126 short spans, and one long
span per 16,384 heights. The counts derive from the blocks, so a missing span is computed on demand, and in the background at one
span per final block.

The subtraction assumes that every included vote was paid. In a large state a miner without an account earns nothing, so a
negative result is 0. For a supply near 2^64, see `bugs/leads-k33-past-balance-falls-at-full-supply.md`.

[The API page](../docs/api.md#statements) has the measured times. That chain had under 700 heights, so it measures the samples; the
spans are only tested.
