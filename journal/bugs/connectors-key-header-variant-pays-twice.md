# Keys under `Idempotency key (optional)` were dropped

- **Found by** an independent, model-run test of the clients and connectors. A key paid twice, and a cancelled key paid.
- **Cause.** The column counted as irrelevant.
- **Fix.** The file is refused, as for [a variant of the value date](leads-value-date-header-variant-pays-early.md).
- **Cost.** None.
- **Test.** `column_that_may_be_a_value_date_or_a_key_is_refused`.
