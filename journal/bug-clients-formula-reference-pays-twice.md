# A reference saved as `="00123"` paid twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** After a spreadsheet had saved the value of the cell, the row was paid again. So was a quoted cell after a space.

**Cause.** The quotation marks were part of the identity.

**Fix.** `pay` pays the text between them, and compares rows and history without them, so payments of earlier releases are
recognized. Such a row takes its amount's lock exclusively, which excludes a concurrent copy in another lane. Other formulas
with text, error values such as `#REF!`, and idempotency keys in a form that spreadsheets produce are refused.

**Tried.** On paper: changing the normalization would move such references to other lanes and journal names than those of
earlier releases.

**Test.** `tests/payments/spreadsheets.rs`.

**Cost.** Some files that were accepted are refused. The lanes and locks of transfers are unchanged.

**Remains.** A formula without text, such as `=1+1`, is paid as it is. A key that has lost its leading zeros looks intact. An
SDK does not remove quotation marks, so its keyed transfer with them is not matched to an earlier row.
