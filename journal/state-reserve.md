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

## How much: the first design

A fixed price bounds nothing. At 0.004 NIL, one devnet account buys 250 million accounts, and a price that stops it would
make a payroll to new addresses unaffordable. A limit per block only delays: 1,024 accounts at three blocks a second are
265 million a day. A price that grows per sender is evaded with more senders. So the price doubled with the size of the
whole state, and the state was logarithmic in the funds spent.

| Doubling every | Price factor with a million busy accounts | With three million |
|---|---|---|
| 2^21 units | 32 | 131,072: an honestly grown network freezes |
| **2^22** | 4 | 256 |
| 2^23 | 2 | 16, at almost twice the memory for the same funds |

The cost: a rich account can raise the price for everyone. Locking 1,000,000 NIL forever raises an account to about 1 NIL.

## Two holes in the first design

- A vote reward creates an account without a reserve. With a rising price, a miner with 1% of the votes and a new key for
  each would have doubled the price every two days. Rewards now create accounts only up to four doublings of their price.
- A no-op is one byte on the wire and about 80 in memory, so 24 MiB of them took over 1 GB. Blocks now limit operations.

## A capacity

A logarithm is no bound. A million NIL, which is 23 days of all rewards, still bought 2.6 GB, and a billion 5.8 GB.

| Option, all compared on paper | Consequence |
|---|---|
| Faster doubling, until 2^64 minor units fit | Bounds nothing at a fee of 0, and one key that creates accounts makes everyone's lanes unaffordable |
| Price = unreserved supply / free capacity | Nobody can take another's share, but a treasury of a billion NIL makes a lane cost about 100 NIL, and every upgraded broker fails at once |
| Rent or eviction | Rows are append-only, and a lane that is forgotten can be replayed |
| One hard limit on all rows | One key fills it with accounts, and then no new sender has a lane |
| **Three pools with hard limits and their own rising prices, and guaranteed cells** | One key can fill accounts and balances, but only 1% of the lanes |

The price still rises before the limit, because at the base price 6,000 NIL would close a network to new accounts for good. With 15
doublings it takes 8 million. They lie in the last third, so that the reference load of a million accounts pays the base price.

An account's eight prepaid cells are part of its price and of the bound. They were a wrong guess as a guarantee of payment: anyone can
fill them with worthless currencies. So lane 0, the NIL balance, the reserve and one lock are outside all pools, and the account count
bounds them. Guaranteeing the 1,024 lanes of `pay` to every account would take 95 GB. The first 512 accounts get them and their
guards, for at most 150 MB, which covers 300 founding brokers. A quota per sender was dropped: it only multiplies the keys that an
attacker needs, at 0.004 NIL each.

A network of the first release has no capacity in its genesis, and may already exceed the default. So the first block of version 3
raises it to one and a half times the size, in a cell. A successor starts with such a block too, which is the way out of a full ledger.

Installing a snapshot built the new tables beside the old ones, which would have doubled the bound. An earlier state's rows are a
prefix of a later one's, so the node now appends the rest in place.

Real nodes [survived a full state](../docs/ledger.md#memory); the accounts locked 8.1 million NIL. A documented size of 1 GiB was the first goal, but
the mempool and the gossip cache may take half of that, and a million accounts with their lanes most of the rest. For a full state together with a full
mempool and full blocks, see `bugs/ledger-k56-full-state-under-overload.md`. A real `9b2e6f3` node with 1.6 million accounts upgraded to a capacity of 2.4 million at the base prices,
and its old `transfer` paid with a reference of 140 bytes.

## Bytes

| Option | Consequence |
|---|---|
| A higher signed fee for long transactions | Refuses the long references of existing clients, and an offer fixes the fee of its exchange |
| A price that rises with the block's size | A leader decides what others pay, or existing clients cannot use a full block |
| **What the fee does not cover goes to the reserve** | No client changes, and a sender can pay a higher fee instead |

One fee bought up to 2,400 bytes, as an exchange with twenty signatures, and now buys at most 304. That cannot go much lower,
because a plain transfer has 182. So bytes remain cheap, at 33 NIL per GB. There is no fee market: a sender that fills blocks is limited
by its share of a full block, and the disk by pruning.

## Cost for a plain transfer

The first design: `ledger_benchmark --blocks 60`, beside a simultaneous run of `9b2e6f3`, on 32 cores with a load average above 40. Microseconds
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

The capacity and the price of bytes added no measurable cost. In five simultaneous pairs of `ledger_benchmark --blocks 40` on an overloaded machine, admitting,
checking and finalizing took 4.51, 4.50, 3.89, 4.84 and 5.93 µs before, and 4.55, 4.44, 3.76, 4.86 and 5.68 µs after.
