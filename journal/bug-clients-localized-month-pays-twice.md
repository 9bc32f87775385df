# `Oktober 2027` paid again as `Okt 27` (partly open)

Found on real processes by an independent, model-run test of the clients. It wrote both spellings itself, and no spreadsheet was run.

**Cause.** Only English dates were refused.

**Fix.** The index of damaged copies also matches the month, day and year of a date in 13 more languages, for one recipient, asset and amount. Such a row gets an apostrophe in statements.

**Tried.** Refusing every unpaid row with such a date. That also refused `OUT-12`, `GEN-7`, and the references `März 0` to `März 49` of an existing test.

**Test.** `date_in_another_format_is_not_paid_again`.

**Cost.** `OUT-2027` and `OUT-27` count as copies if their recipient, asset and amount are equal.

**Remains.** Other languages. Matching any word instead would take `INV-2027` for `INV-27`. `date_in_an_unlisted_language_is_not_paid_again_in_its_short_form` is expected to fail.
So is `concurrent_rows_with_two_formats_of_a_date_settle_once`, because [an exclusive lock](bug-pay-exclusive-amount-locks-fail-concurrent-runs.md) made unrelated runs fail.
Timestamps with `T`, `AM` or `PM`, serial numbers of dates, and `12345 678` saved as `12345678` are not recognized either. `timestamp_is_not_paid_again_in_another_format` is expected to fail.
