# Issued currencies

Money could not enter or leave after the genesis. These choices come from reasoning, not from measurements.

## Naming a currency in a transaction

| Option | Consequence |
|---|---|
| The next free 16-bit asset id | No new bytes. But a receipt or an offline signer cannot prove whose USD id 7 is, and the id can differ between branches |
| A hash of issuer and code | Provable, but every reader needs a registry to display it |
| **Code and issuer inline, after the unused id 65535** | 44 more bytes for such a transfer, and none for others |

Decimals chosen by the issuer would bring the registry back: `12.50 USD:nv1...` could not be converted without asking a node,
and a false answer would scale the payment. So every issued currency has six, as Stellar's have seven. The supply is then at
most 18 trillion; a currency with a very small unit needs a code for a multiple.

## Operations

Separate create, issue and redeem operations would each need idempotency keys, bulk files, statements, events and receipts in
two SDKs. As a payment from or to the issuer, they inherit all that, and an exchange becomes delivery against payment. The
cost: an issuer that mistypes its own code creates another currency.

## State

The issuer's cell holds the supply, so forks, snapshots and the state root need no new mechanism. Cells stay at 16 bytes: the
second bit for their kind came from halving the shards of tip differences. A state without currencies keeps manifest version 1,
so old state roots do not change.

A successor network starts from opening balances alone. That would have erased issued money, and returned each rotated account
to its old, possibly stolen key. Both now follow the balances as entries with the reserved asset id, under the existing hash,
which avoids a new genesis field.
