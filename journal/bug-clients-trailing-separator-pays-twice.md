# A file that was saved with another separator paid twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A spreadsheet that splits at commas padded the rows of a semicolon file. `INV-2` became `INV-2,`, and was paid again.

**Cause.** Column names are compared without punctuation, so the header cell `reference,` matched.

**Fix.** If the name of a used column ends in a comma or a semicolon, every unpaid row is refused. Paid rows stay valid, because correcting a padded file that an earlier
release has paid would pay it again.

**Test.** `file_that_was_saved_with_another_separator_pays_no_row_again`.

**Cost.** New rows under such a header need a clean file.
