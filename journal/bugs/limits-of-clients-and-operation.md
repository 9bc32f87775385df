# Limits of `c5a38ba` that remain by design

A model-run reading of the manual and the journal listed these beside the bugs. None has a fix or an expected failure: each is the documented
behaviour, and the README's limits name it. [Some ran on real nodes](leads-ledger-and-http.md), and so did [faulty peers](network-mock-peers.md).

| Symptom | Cause | Manual |
|---|---|---|
| A payment without a key pays again on another machine, after its outcome was reported, or from `sign_transfers` or a new draft | It equals an intended second payment | Repeating a payment |
| `--from-height`, `--allow-missing-predecessor` or `--ignore-other-transfers` pays a row again | The caller has waived that history | Repeating a run |
| A row with a changed recipient or reference pays again, and one with a reused reference does not pay | Those fields are the row's identity | The same |
| A file that is cut between two rows is accepted | It equals a shorter file | [The file](../../docs/bulk-payments.md#the-file) |
| The old id of a payment that was signed again reads `rejected` | An id names one transaction | Transfers beside `pay` |
| A mistyped code creates a currency, and anyone can issue `USD` | The first payment creates a currency, and its name includes the issuer | [Currencies](../../docs/currencies.md) |
| Two open offers conflict, or outlast their duration | Lanes are drawn at random, and expiry is a height | [Exchange](../../docs/exchange.md) |
| A node stops on a full disk | It prunes nothing by default | [Pruning](../../docs/storage.md#pruning) |
| Receipts from the genesis outgrow their size limit | One proof per epoch | [Checkpoints](../../docs/receipts.md#checkpoints) |
| `pay` and `statement` of `9b2e6f3` fail on later nodes | The API changed in `c5a38ba` | [Changelog](../../CHANGELOG.md#c5a38ba) |
