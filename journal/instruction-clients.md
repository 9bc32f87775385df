# Instructions in the clients and the history checker

The ledger could queue transfers, trades and holds, but no client could, and only the ledger's own tests checked its sets.

## Waiting for a resolution

An instruction ends in another transaction than its client signed. The engine's rule was to report only its own attempt's rejection, and to sign again after any other. So an expired instruction would have been closed, and a settled trade reported as a `duplicate`.

| Option | For | Against |
|---|---|---|
| A separate waiter after `queued` | The engine is untouched | It repeats failover, halts and `max_risk`. A funded instruction resolves in its own block, so the engine never sees `queued` anyway |
| One rule in the engine (chosen) | An outcome with the call's content above its last attempt is the call's own | Another call's rejection with equal content also ends it, which is true, because that voids the attempts |

## Trades

- A trade is signed like an exchange, so a maker could pass one off as the other. Its file has version 3, which the signature implies, and accepting it needs `--binding`.
- One deadline limits both the acceptance and the settlement. The taker thus holds an option until then, unless the maker withdraws. It now has [a second deadline](set-parts.md#two-deadlines-for-a-trade).

## Decisions

| Id of a decision | A repeated post | A repeated consent |
|---|---|---|
| Random | Is rejected, although the hold is posted | Right |
| The hash of its content | `final` | Would be `final` without effect if the trade had expired and its id was queued again |

So a post has the hash, and a void a random id, after which it reports the instruction's own status. The hash was not enough: a model-run test posted a hold through the gateway, under another id,
and the command then said that the payment was not made. After a rejection it now compares the resolution's amount.

## The checker

It was written from the rules, without reading the ledger's code. It agreed with the nodes on its first run, reserves included.
`tests/instructions.rs` fails each rule on a mutated history. Seven seeds of `account-operations` passed in the [replay](../docs/replay.md), with 2 to 5 power losses each.
Two of four seeds of `random` with `--account-workers` failed. Both had changed the fee, and in the one examined, all 56 pending operations were the older worker's plain transactions, which sign the fee of the genesis.

## Measurements

Six runs at `42cae46a`, on a shared VM, had a worst p99 of 2.8, 3.6, 2.8, 3.2, 4.2 and 3.1 s. Two missed the target of 1.5 times the usual p99, each around the block with the large set.
A further run with debug logs and the million unfunded instructions had a worst p99 of 3.2 s. In it, building a set of 140,000 took the leader 0.44 s, and a second leader built a rival meanwhile. Executing it took 0.25 s.
A search took up to 3.0 s, on its own thread. That suggests that the set's size delays payments, and that the unfunded instructions delay only the set. Nothing was changed.

With only 10,000 trades among the 300 brokers and one defaulter, 64% of the value settled against a bound of 96% (one run). The linear program may divide trades, which matters with three trades per balance.
[The solver was weak](settlement-solver.md#restoring-removed-trades).
