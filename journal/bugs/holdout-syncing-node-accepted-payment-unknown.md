# A syncing node answered `unknown` for a payment that it held

- **Found by** an independent, model-run test of the brief's promises. The same node answered `pending` by transaction id.
- **Cause.** The look-up returned `syncing` before it read the attempts.
- **Fix.** It answers `pending` if its index is complete up to the attempt's `checked_height`, its history is confirmed, and it knows no conflict.
- **Cost.** None.
- **Test.** `a_syncing_node_reports_an_attempt_that_it_holds_as_pending`.
