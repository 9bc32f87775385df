# A retry that reached no node left no record

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The first run then ended and removed its entry, and the next `--retry` paid again.

**Cause.** A retry asked for a copy of the transaction only after its first requests.

**Fix.** A retry marks the running calls when it registers. A marked call keeps its entry after its own report, until a later
retry has reported it. That replaces the copies.

**Test.** `retry_that_reaches_no_node_keeps_the_entry_of_the_running_transfer`,
`report_of_an_earlier_retry_keeps_the_payment_for_a_later_one`,
`test_command_that_reaches_no_node_keeps_the_entry_of_a_running_call`.

**Cost.** Marker files in `payments-v1`.

**Regression.** `journal-failed-retry-skips-other-payment.md`.
