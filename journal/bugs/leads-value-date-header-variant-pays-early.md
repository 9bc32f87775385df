# A row under the header `Value date (YYYY-MM-DD)` was paid early

- **Found by** an independent, model-run test of suspected bugs. It was paid 30 days early, also with `--schedule`.
- **Cause.** A header had to equal one of 16 names, and any other column was ignored. `Idempotency key (optional)` was ignored likewise.
- **Fix.** `pay` refuses a file whose unread column has a name about execution and holds dates, or a name of a key and any text. `--schedule` also refuses dates under any name, if no column of value dates exists. Ignoring a bracketed suffix was rejected: `(UTC)` would contradict `--time-zone`, and reading a key that a release has ignored would change the identity of paid rows.
- **Cost.** A column such as `Last payment date` must be renamed. Without `--schedule`, a name in a language that the list lacks is still ignored, and so is `Due date`.
- **Test.** `column_that_may_be_a_value_date_or_a_key_is_refused`, `scheduling_refuses_dates_in_an_unknown_column`.
