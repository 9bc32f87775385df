# A row paid twice if its key changed while it was open (open)

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `pay --ignore-other-transfers` was killed, and repeated at once with the row's key removed, added or changed. Both transactions settled.

**Cause.** A key selects the row's lane, and with that option a row takes only a shared lock on its amount.

**Tried.** An exclusive amount lock for keyed rows. [Unrelated runs then failed](pay-exclusive-amount-locks-fail-concurrent-runs.md).
Awaiting all pending transactions of the bulk lanes. [One stuck transfer then stopped every run](pay-stuck-transfer-blocks-runs.md). Both are undone.
Awaiting only those that resemble a row was not tried.

**Tests.** `run_that_ignores_other_transfers_awaits_its_pending_row_with_another_key`, `concurrent_rows_with_different_keys_that_ignore_other_transfers_settle_once` and
`open_keyed_row_excludes_its_copy_without_the_key_that_ignores_other_transfers` are expected to fail.
