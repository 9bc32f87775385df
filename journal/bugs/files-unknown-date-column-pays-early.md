# A value date under an unknown column name was paid early, and `Pay period` was refused

- **Found by** independent, model-run tests of the earlier fixes for unread columns.
- **Cause.** Lists of words in the column's name decided alone, and no cell was compared with the ledger's time.
- **Fix.** The [cell's date decides](../ignored-columns.md).
- **Cost.** A file with a future date in a column of an unknown name needs that column renamed.
- **Test.** `future_date_under_an_unknown_name_is_refused_until_the_rows_are_paid`, `cell_that_is_no_future_value_date_is_ignored`. Their first cases were expected failures before.
