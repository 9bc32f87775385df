# A scheduled row that had expired kept `ACSP`

- **Found by** an independent, model-run test of suspected bugs. Each repetition refused the file for its funds, and wrote no report.
- **Cause.** The row counted as unpaid.
- **Fix.** A run with a key treats an expired pain.001 row as rejected, so it cancels the id and reports `RJCT` with `AM04`.
- **Cost.** Such a row is no longer paid late by a repetition. A CSV row, or one of a draft, still is.
- **Test.** `row_that_has_expired_in_the_queue_is_reported_as_rejected`.
