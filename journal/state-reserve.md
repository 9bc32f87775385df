# The price of state

One key created 10 million accounts in 90 s for 102 NIL, and a node with 1 GiB aborted on every restart. All figures here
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
