# One stuck keyed transfer stopped every `pay --ignore-other-transfers`

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A partitioned node held an unrelated keyed transfer, and each run ended with exit code 3 at its timeout.

**Cause.** The run awaited every pending transaction of the bulk lanes.

**Fix.** That wait is undone.

**Test.** `run_that_ignores_other_transfers_awaits_no_unrelated_row`.

**Cost.** [A row whose key changes while it is open](clients-rekeyed-row-pays-twice.md) can pay twice with that option, as in `c5a38ba`.
