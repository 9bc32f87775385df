# A file that was saved with another separator paid twice (partly open)

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A spreadsheet that splits at commas padded the rows of a semicolon file. `INV-2` became `INV-2,`, and was paid again.

**Cause.** Column names are compared without punctuation, so the header cell `reference,` matched.

**Fix.** A row is refused if a paid one with its recipient, asset and amount differs only in trailing commas or semicolons. So is every unpaid row under such a header.

**Tried.** The check of the header alone, whose [advice paid rows twice](pay-padded-header-advice-pays-twice.md), and the comparison alone, which [paid a wrong amount](pay-padded-file-pays-wrong-amount.md).

**Test.** `file_that_was_saved_with_another_separator_pays_no_row_again`.

**Cost.** New rows need the original file.

**Remains.** `concurrent_rows_that_differ_in_a_trailing_separator_settle_once` is expected to fail, because [an exclusive lock](pay-exclusive-amount-locks-fail-concurrent-runs.md) made unrelated runs fail.
