# The advice of two errors of `pay` paid a row twice

**Found by** an independent, model-run test of `8362ea3` and `7a6b1a7`, which caused it, on real processes.

**Symptom and cause.** Both errors advised a change of the row's identity. A prefix before a timestamp, or "the original file" for a padded header, paid a row again
that `c5a38ba` had left open, or had paid with a reference that the spreadsheet had changed.

**Fix.** For a timestamp, the error advises an apostrophe, which keeps the identity. For a padded header, it advises to wait for open transactions, and to copy only the rows that are
still refused. The check of the header also covers unused columns: under `amount;note,`, a saved `100,5` was paid for `100,05`.

**Tests.** `the_advice_for_a_timestamp_keeps_the_identity_of_its_row` and `unpaid_amount_under_a_padded_header_is_refused` fail without the fix.
`file_that_was_saved_with_another_separator_pays_no_row_again` had expected that a padded unused column is accepted, and now expects its refusal.

**Open.** An operator who pays the whole original file can still repeat such a row, as with any changed reference. Timestamps that start with a month's name, and copies with both a damaged
encoding and a trailing separator, pay twice, as under `c5a38ba`. Each of those two has an expected failure; no further rule was tried, since three rounds of such rules each refused valid files.

**Cost.** An unpaid row is also refused if an unused column's name ends in a comma or a semicolon.
