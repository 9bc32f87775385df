# A date with the name of its month was paid early

- **Found by** an independent, model-run test of the fix for [unread value dates](leads-value-date-header-variant-pays-early.md). `Pay on` = `15 Feb 2027` was paid 36 days early, also with `--schedule`.
- **Cause.** Only three numbers with single separators counted as a date.
- **Fix.** The check uses the month and weekday names of `nilvara-spreadsheet`, and knows serial numbers under a date's name. A month without a day, as in `Pay period` = `Jan 2027`, is no value date.
- **Cost.** One more parse of each unread cell, until a date is found. It was not timed.
- **Test.** `column_that_may_be_a_value_date_or_a_key_is_refused`, `scheduling_refuses_dates_in_an_unknown_column`.
