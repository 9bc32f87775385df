# `Dividend date` was paid early, and birth dates refused a file

- **Found by** an independent, model-run test of [the design for unread columns](../ignored-columns.md), with 14 and 18 files. It also covers `locks-ordinary-cells-refuse-file`.
- **Cause.** Unrelated stems such as `end` matched inside words, and accents hid `exécution`. Every year of two digits followed 2000, a phone number's first three parts were a date, and `pay` outweighed `due`.
- **Fix.** Unrelated names match by word, without accents, and a deadline or an identifier outweighs an execution if it ends the name. Without that condition, `Periodic payment date` was paid early (`locks-deadline-words-pay-early`). A short year is at most two years ahead.
- **Test.** `future_date_under_an_unknown_name_is_refused_until_the_rows_are_paid`, `cell_that_is_no_future_value_date_is_ignored`.
