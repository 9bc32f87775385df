# Documented limits and leads of the ledger and the API

**Found by** a model-run reading of the code and the manual. Each row ran once on four real nodes. None gave a wrong answer or lost final data.

| Case | Result |
|---|---|
| K13: SIGKILL after a transfer was accepted behind a gap; a wait of 370 s behind one | It read `unknown`, and a resend settled it |
| K35: `max_risk=1e-30` without and with a wait | `final` with `meets_max_risk` false at a risk of 5e-23, and then true |
| K55: a rotation while a transfer is pending | `unknown`, then a retryable `unauthorized_signer`. The same id settled with the new key |
| K64: nine worthless currencies take an account's prepaid cells | It still received and paid USD, for a reserve of 0.001 NIL. Filling the disk was not run |
| K69: a foreign `Host`; an unsigned transaction | 403; `invalid_signature`. Request floods were not run |
| K80: the loser of a conflict in a lane of 5,000 transactions | `unknown` with `conflicting_id`, and `rejected` after a resend, also after SIGKILL. An unsigned id of that slot stayed `unknown` |
| K83: the receipt of a compacted height | Valid against the genesis. The size limit was not reached |
| A mistyped sequence number of a transaction behind a gap | `mistyped_id` for one digit, and `unknown` for six |
| A policy change, signed outside the clients' API, takes a keyed payment's slot | The call reported `conflict`, and did not sign again. Two repetitions paid once. No client selects a shared lane for a policy |

These leads were only read:

| Lead | Result |
|---|---|
| `/recent` reads the final height twice | A page could include a block above its `final_height`. That field now covers the page. `a_recent_page_has_no_event_above_its_final_height` forces this race |
| A false timestamp at the head closes a day | Fixed in `history-closed-statement-changes.md` |
| A cut-off node answers a permanent 404 | Fixed in `ledger-partitioned-node-refuses-final-transaction.md` |
| The limit on operations rejects a dependent payment | Selection treats it like the growth limit of `ledger-growth-limit-rejects-dependent-payment.md` |
| A syncing node with a gap answers `unknown` for a transaction that it reported final | Only if it no longer stores the block. `unknown` is no outcome |
