# `Pay per day` = `1200` refused a paid file

- **Found by** an independent, model-run test of the fix for [dates without a year](invoices-date-without-year-pays-early.md), which had caused it.
- **Cause.** Stems match inside words, as `tag` does in `stage`.
- **Fix.** More words are exempt, which cannot be complete. `Transfer tag` = `104233` stayed refused, because `Tag` is German for day.
- **Cost.** Under those words, only a full date refuses a file.
- **Test.** `column_that_only_contains_a_date_stem_is_ignored`. `cell_that_is_no_future_value_date_is_ignored` covers the cases that [a later fix](files-unknown-date-column-pays-early.md) ended.
