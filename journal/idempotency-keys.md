# Repeating a payment without paying twice

## Problem

Three cases paid 2.00 USD instead of 1.00 on a devnet of the first release: `transfer` repeated after exit code 3,
`send_transfer` repeated after Ctrl-C, and `pay` while a partitioned node held a `transfer` of the same row. The docs
warned of each, but repeating a failed command is what people and schedulers do. All three now pay 1.00.

## Where a key lives

Only the last option was built.

| Option | Result |
|---|---|
| A table of keys in each node | Does not hold across nodes |
| A set of keys in the ledger, or one lane per key | Exact and without waits, but the state grows with every payment: 5.5 GB a day at 4,000/s and 16 bytes each (computed) |
| The same, with expiry | A late repetition pays again silently, and it needs a consensus change |
| The key as the nonce only | A repetition signs the next sequence number, so its id differs anyway |
| **The key selects one of the 1,024 bulk lanes, and is the nonce** | No new format. The argument of [bulk payments](bulk-payments.md) applies unchanged |

The lane and the nonce hold 74 bits of the key's hash. A lane cannot be pipelined: if a process signed key K at `s + 1`
behind its own open `s`, another could win `s` with K, and both would settle.

The first design let a repetition sign a rival for the same slot. That is safe, but the two differ in expiry, so one id
reads `conflict` although the payment was made. The lane's `head` route therefore returns the pending transactions, and a
repetition adopts the one with its nonce.

## The default

| Option | Result |
|---|---|
| Look for an identical pending transaction | A few seconds later it is final, and looks like a resolved payment |
| Make the reference, or the whole content, the key | Silently drops next month's rent |
| Remember unresolved payments in the wallet's memory | Ctrl-C ends the process |
| **A locked file per open payment** | Chosen. Only the client knows whether the caller got an outcome |

The lock tells a running call from an abandoned one, so eight threads with one transfer still make eight payments. The file
is written once: the first transaction's lane, sequence number and nonce locate every later attempt. Its removal is not
synced, because an interruption during that sync would lose both the entry and the result.

A status query does not remove the entry, since someone may check first and then repeat. At first an abandoned
entry therefore absorbed one later identical payment, which reported success. A retry and a second payment are the same call, so
no rule can serve both.

| Option | Result |
|---|---|
| An age limit | Pays twice after a weekend |
| Refuse once, and remove the entry | A loop that retries until success pays twice |
| Refuse every repetition without a flag | The ordinary retry of a stuck payment fails |
| **Refuse if the payment was final before the call began, until a call says that it is a retry** | Chosen. Only then can a caller know of the first payment's success |

A retry at first skipped a locked entry, like a plain call. A caller whose own timeout had passed during a stall therefore paid twice,
as the [promise check](promise-check.md) showed on real nodes. Waiting for the lock or refusing would not help, because the first call then
removes the entry and the next retry pays. So a retry copies the running call's transaction into its own entry. The cost: if
two identical payments are meant and one crashed before signing, its retry reports the other's id.

## Sharing the lane with `pay`

A transfer with a reference now signs in that row's lane. Two unrelated payments then sometimes meet in one lane. Moving
the second to the wallet's lane would avoid the wait, but would reopen the double payment for it, so it waits.

Real processes: four nodes on loopback, release builds, a shared 32-core machine at a load average of 50 to 90. One Python
wallet sent 390 payments open-loop at 13 per second, an average broker's share of 4,000. One run each.

| `send_transfer` | p50 | p99 | Slowest |
|---|---|---|---|
| Without a reference, in the wallet's lane | 2.3 s | 2.6 s | 2.6 s |
| With a reference | 2.4 s | 4.4 s | 5.4 s |
| With a key | 2.3 s | 4.1 s | 5.3 s |

So the tail doubles, and grows with the sender's rate. More lanes would shorten it, but the others belong to wallets or to
offers, and each locks a reserve. A busy sender should use `sign_transfers` and store the bytes.

A key alone must select its lane, or its reuse for another recipient would go unnoticed. A keyed transfer is thus not in
its row's lane, which is why `pay` has an `idempotency_key` column.

[Guards](payment-guards.md) have since replaced this section's design, and allow a lane to be pipelined.
