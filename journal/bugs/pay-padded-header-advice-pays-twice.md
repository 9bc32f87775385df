# The advice for a file with appended separators paid rows twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `c5a38ba` had paid `INV-0,` to `INV-2,`. `pay` refused the file's last row with "use the original file", which paid those three again.

**Cause.** [The check of the header](clients-trailing-separator-pays-twice.md) did not compare references.

**Fix.** References are also compared without trailing commas and semicolons, in both directions.

**Test.** `row_with_trailing_separators_is_paid_once`.
Without the fix, it fails at `INV-1` after a paid `INV-1,`.

**Cost.** One more index entry for each such row.
