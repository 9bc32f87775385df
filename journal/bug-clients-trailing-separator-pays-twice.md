# A file that was saved with another separator paid twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A spreadsheet that splits at commas padded the rows of a semicolon file. `INV-2` became `INV-2,`, and was paid again.

**Cause.** Column names are compared without punctuation, so the header cell `reference,` matched.

**Fix.** A row is refused if a paid one with its recipient, asset and amount differs only in trailing commas or semicolons. A row that ends in one takes its amount lock exclusively.

**Tried.** Refusing every unpaid row under such a header. [Its advice paid rows twice](bug-pay-padded-header-advice-pays-twice.md).

**Test.** `file_that_was_saved_with_another_separator_pays_no_row_again`.

**Cost.** A new row of such a file is paid with the separator in its reference.
