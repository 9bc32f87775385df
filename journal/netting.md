# Queues and netting in the ledger

## Problem

At `9d47542`, an unfunded payment was rejected after 3 s. Of 2,000 trades with 10% prefunding, a quarter of the value stayed unsettled, and a cycle of three payments with a net of zero failed whole.
The goal is 200,000 trades among 300 brokers that fund only their net debits, settled within 10 s of the last pay-in, while ordinary payments keep their p99 within 1.5 times.
[The settlement solver](settlement-solver.md) covers the search. This entry covers the ledger.

With exact funding, no proper subset need be feasible, so only one atomic set guarantees settlement. That exceeds a block's 131,072 operations.

## How a settlement appears in a block

Statements, past balances, events, receipts, the payment index and the archive all read only a transaction and its rejections. A queued trade moves funds in a later block than its transaction.
Sizes are computed for 200,000 trades.

| Option | Bytes between peers | Why not |
|---|---|---|
| The set repeats the terms | 22 MB that only the leader has | Any user could make honest leaders publish a cold block of that size |
| The set has numbers, and the block's results get the legs | 1.6 MB | A new kind of result in the log, sync, packs, index, receipts and every reader |
| Move the net amounts, and publish the trades in later blocks | 0.2 MB, then 22 MB | A balance would no longer equal the sum of the settled transfers at each height |
| **Resolutions with outlines** | 1.7 MB | Chosen |

A resolution is a batch of the instruction's sender, so the outcome chain, the index and its fetch from peers needed one changed line. Its outline has the same Merkle leaf, so headers, the relay
and proofs needed none. The price is that a leaf has two preimages in transit: sync, the archive import and the index refuse outlines, and decoding fixes every field that the leaf does not cover.

Expiry, posts and cancellations use the same path. So the state has no queue ordered by deadline, and consensus only verifies.

## Who submits

| Option | Why not |
|---|---|
| A signed, gossiped set with a fee | 800 solvers would each send 1.6 MB and pay for 799 failures |
| A free, gossiped set | Anyone can make unlimited valid variants |
| **The leader appends its own node's set** | Chosen. A client's set reaches only the nodes that it is sent to |

The set is last in the block, so that a funded instruction settles in the block that queues it. The leader therefore checks its set against a state that the solver has not seen.

## Measurements

Four real nodes on loopback, on a shared 32-core VM at a load of 33 to 50. The workload is seed 1 of `scripts/netting_workload.py`, beside 500 ordinary payments/s, open-loop. Their usual p99 is 2.4 s.
Each row is one run of a throwaway driver without a history check, made for tuning. Times run from the submission of the last pay-in.

| Version | Pay-ins | Last large set final after | Ordinary p99, worst 5 s | Ordinary p99, all 80 s | Validation of a set |
|---|---|---|---|---|---|
| A resolution removes its two records | All, at once | 11.5 s | 9.6 s | 8.3 s | 5.7 µs per trade, and about 1 s to finalize them |
| It sets a bit, and blocks remove 1,024 or more | All, at once | 6.2 s | 3.0 s | 2.6 s | 1.3 to 1.8 µs per trade |
| The same | Over 6 s, none by the largest | 5.3 s | 4.0 s | 3.3 s | |
| A leader skips a long set that an earlier one has superseded | Over 6 s, none by the largest | 7.3 s | 3.4 s | 2.9 s | |

In the first row, execution outlasted the view timeout. Further leaders then built the same set, and each node executed three rivals. Faster hashing of the state, which helps all blocks, also lies between the first two rows,
so the gain of the bitmap alone was not measured. The last row trades 2 s of settlement for ordinary payments: repairing such a set took a leader 0.6 s.

While one account queued 1,003,520 unfunded transfers at 18,600/s, the ordinary p99 was at most 2.56 s in any 5 s, and a node's peak memory was 1.4 GB. They expired at about 3,000/s,
because a proposal renews only after its block is final. With all of them open, the 200,000 funded trades settled in 6.7 s, the ordinary p99 stayed at most 2.56 s, and a search took 0.8 s longer.

One further run archived every block at once, and then wiped a node. It rejoined, and gave the same 32 open instructions, opening balances and statement of 137,196 lines for a large broker as a node that read its archive.

## Failures and wrong guesses

A model-run review found the first six before or soon after they were built.

- The sender of a hold could post 1 unit, and so void the rest.
- The instruction stored a hash of each party's policy, so a rotation and its reversal revived a thief's trade. An account now records the next instruction number at its last rotation.
- A late void could hit a new instruction with a reused id. It now applies only to one that was queued by its checked height.
- `pay_in` counted incoming queued transfers, so a stranger's unfunded transfer made it read 0.
- Repairing a stale set by dropping the latest debits kept 55% of the value, where the solver keeps 98%.
- A ring of 200,000 accounts fits no payload, so every leader would have read it in vain until its deadline. Hence a limit that fell after a failure, which [parts](set-parts.md) have replaced.
  A fixed limit of 16,384 looked free with one defaulter, but settles 47% instead of 93% with ten.
- Leaders appended resolutions to the empty payloads that consensus requests in backoff and above an epoch's end. No test had an open instruction at such a time.
- Holds in an escrow account would have needed no check in a debit, but every statement would show that account. The check costs one comparison for senders without instructions.
  Fees ignore it, so NIL cannot be held.
- Keeping long sets out of the blocks of later ranks would avoid executing rivals. It was not tried, because a long set could then lose every height to a faster rival.
