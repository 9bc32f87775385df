# A row with `RJCT` and its reissue were both paid

- **Found by** an independent, model-run test of suspected bugs. The first file, run again after the reissue, retried the row.
- **Cause.** A rejection is not permanent for an id, but `RJCT` is for its reader.
- **Fix.** `pay` cancels the id of a rejected pain.001 row, and writes `RJCT` only for a cancelled id. Until then the row is `PDNG`, as it stays for a draft, which cannot sign a cancellation. A CSV row still reads `rejected`, which is documented as retried.
- **Cost.** One fee and one round for rejected rows, and each needs a new `EndToEndId`. A row that `1e56fed8` has reported as `RJCT` is still retried, because that release promised it.
- **Test.** `row_that_is_reported_as_rejected_is_never_retried`, `rejected_row_is_pending_until_its_id_is_cancelled`.
