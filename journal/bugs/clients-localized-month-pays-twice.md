# `Oktober 2027` paid again as `Okt 27` (partly open)

Found on real processes by an independent, model-run test of the clients. It wrote both spellings itself, and no spreadsheet was run.

**Cause.** Only English dates were refused.

**Fix.** The index of damaged copies also matches the month, day and year of a date in 13 more languages, for one recipient, asset and amount. Such a row gets an apostrophe in statements.
A timestamp with `T`, `AM` or `PM` is refused while its row is unpaid, so a file that a release has paid stays valid.

**Tried.** Refusing every unpaid row with such a date. That also refused `OUT-12`, `GEN-7`, and the references `März 0` to `März 49` of an existing test.

**Tests.** `date_in_another_format_is_not_paid_again` and `timestamp_is_not_paid_again_in_another_format`.
The second fails without the refusal.

**Cost.** `OUT-2027` and `OUT-27` count as copies if their recipient, asset and amount are equal. So do `OUT-1` and `OUT-01`: `codes_that_resemble_one_date_are_both_paid` is expected to fail.
New rows with a bare timestamp need a prefix.

**Remains.** Other languages. Matching any word instead would take `INV-2027` for `INV-27`. `date_in_an_unlisted_language_is_not_paid_again_in_its_short_form` is expected to fail.
So is `concurrent_rows_with_two_formats_of_a_date_settle_once`, because [an exclusive lock](pay-exclusive-amount-locks-fail-concurrent-runs.md) made unrelated runs fail.
So are `date_is_not_paid_again_with_an_unlisted_abbreviation` (`Ags-27`), `date_is_not_paid_again_as_its_serial_number` and `digits_with_a_space_are_not_paid_again_without_it`.
No rule for them was tried, because each wider comparison so far has refused distinct references.
