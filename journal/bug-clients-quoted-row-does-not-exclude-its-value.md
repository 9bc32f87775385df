# A row with `="00123"` does not exclude a transfer with `00123`

Found on real processes by an independent, model-run test of compatibility. Open.

**Symptom.** After the row, a keyed transfer with the plain reference pays again. So do two concurrent runs whose copies of the
row differ in both the quotation marks and the amount.

**Cause.** Lanes and reference locks keep the quotation marks, as in earlier releases.

**Tried.** Paying the plain text opened the same gap for the quoted text: `bug-clients-unquoted-row-escapes-guard.md`. On paper:
a row has room for two locks, and uses both. A new normalization would separate these references from the lanes, locks and
journal entries of earlier releases. Refusing such cells would stop the files of every exporter that writes them.

**Test.** `keyed_transfer_does_not_repeat_a_row_whose_reference_has_quotation_marks` is expected to fail.
