# A row paid twice if its key changed while it was open (partly open)

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `pay --ignore-other-transfers` was killed, and repeated at once with the row's key removed, added or changed. Both transactions settled.

**Cause.** A key selects the row's lane, and with that option a row takes only a shared lock on its amount.

**Fix.** With that option too, a run first awaits the pending transactions of the bulk lanes.

**Tried.** An exclusive amount lock for keyed rows. [Unrelated runs then failed](bug-pay-exclusive-amount-locks-fail-concurrent-runs.md).

**Test.** `run_that_ignores_other_transfers_awaits_its_pending_row_with_another_key`.
It fails without the fix.

**Cost.** Such a run starts later on an account with pending rows or keyed transfers.

**Remains.** Two runs that both start before either transaction reaches their nodes. `concurrent_rows_with_different_keys_that_ignore_other_transfers_settle_once` and
`open_keyed_row_excludes_its_copy_without_the_key_that_ignores_other_transfers` are expected to fail.
