# The price of state

One key created 10 million accounts in 90 s for 102 NIL, and a node with 1 GiB aborted on every restart. Prices and sizes
are computed.

## How to charge

| Option | Consequence |
|---|---|
| The signed fee must cover the new rows | The fee depends on the state at execution. Clients must look up each recipient, a bulk run is no longer deterministic, an offer no longer fixes its id, and every existing client fails on its first new lane |
| Burn a charge on top of the fee | A balance then moves by an amount that is in no transaction. Blocks, storage, events, statements and the history checker would all need a new result field |
| A minimum balance in the new account, as on Stellar | A USD payment to a new address fails |
| **A reserve in the creator's account** | Balances still follow from legs, fees and rewards, and fees do not change |

Rows are never removed, so a reserve is never released. It can pay fees, as on XRPL. A plain transfer then never reads it,
and an account at its reserve can still cancel in a lane that it has. The first eight cells of an account are prepaid;
otherwise a million senders would each get a reserve cell with their first lane.

A rejected transaction opens its lane too. So a missing reserve for a lane cannot be a rejection, or lanes would cost one
fee; it prevents inclusion, and admission counts the sender's pending lanes.

## How much

A fixed price bounds nothing. At 0.004 NIL, one devnet account buys 250 million accounts, and a price that stops it would
make a payroll to new addresses unaffordable. A limit per block only delays: 1,024 accounts at three blocks a second are
265 million a day. A price that grows per sender is evaded with more senders. So the price doubles with the size of the
whole state, and the state is logarithmic in the funds spent.

| Doubling every | Price factor with a million busy accounts | With three million |
|---|---|---|
| 2^21 units | 32 | 131,072: an honestly grown network freezes |
| **2^22** | 4 | 256 |
| 2^23 | 2 | 16, at almost twice the memory for the same funds |

The cost: a rich account can raise the price for everyone. Locking 1,000,000 NIL forever raises an account to about 1 NIL.

## Two holes in the first design

- A vote reward creates an account without a reserve. With a rising price, a miner with 1% of the votes and a new key for
  each would have doubled the price every two days. Rewards now create accounts only up to four doublings.
- A no-op is one byte on the wire and about 80 in memory, so 24 MiB of them took over 1 GB. Blocks now limit operations.

## Bytes

One fee already buys at most about 500 bytes, against 182 for a plain transfer. A fee per byte would change that by a factor
below three, and refuse existing clients' long references. Only further signatures, which are new, pay extra. There is no fee
market: a sender that fills blocks is limited by its share of a full block, and the disk by pruning.

## Cost for a plain transfer

`ledger_benchmark --blocks 60`, beside a simultaneous run of `9b2e6f3`, on 32 cores with a load average above 40. Microseconds
per transfer, as the range of three runs. The later build also checks policies and key order, and defers unfunded payments.

| Stage | `9b2e6f3` | With the new rules |
|---|---|---|
| Admit | 1.07 to 1.11 | 1.12 to 1.17 |
| Build | 1.33 to 1.41 | 1.34 to 1.38 |
| Check | 1.17 to 1.24 | 1.22 to 1.28 |
| Finalize | 0.95 to 1.00 | 0.95 to 0.99 |

The sum is 1 to 3% higher, which misses the goal of no cost. The first version was 12 to 25% slower in admission and 4 to 16%
in the check. An inlined test for "no policy", counting prepaid cells in the account's own cache line and a flat iterator over
credits left 11% and 5%. Looking up the sender and the slot once per admission, instead of three times, gave most of the rest.
The changes within each of these two steps were not measured separately.
