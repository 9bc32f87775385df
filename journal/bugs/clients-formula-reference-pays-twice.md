# A reference saved as `="00123"` paid twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** After a spreadsheet had saved the value of the cell, the row was paid again. So was a quoted cell after a space.

**Cause.** Rows were compared with their quotation marks.

**Fix.** `pay`, `find` and `find_transfers` compare references without them. An unpaid cell of that form
[takes the locks of both readings](clients-quoted-row-pays-beside-previous-release.md). Other formulas with text, error values such as `#REF!`, and idempotency keys in a form that spreadsheets
produce are refused.

**Tried.** Paying the text between the quotation marks: see `clients-unquoted-row-escapes-guard.md`. On paper, a new
normalization would move such references to other lanes and journal names than those of earlier releases.

**Test.** `tests/payments/spreadsheets.rs`, `test_search_finds_a_reference_that_was_paid_as_a_text_formula`.

**Cost.** Some files that were accepted are refused.

**Remains.** A formula without text, such as `=1+1`, is paid as it is. A key that has lost its leading zeros looks intact.
For guards and keyed transfers, see `clients-quoted-row-does-not-exclude-its-value.md`.
