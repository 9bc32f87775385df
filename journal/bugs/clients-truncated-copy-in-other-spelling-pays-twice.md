# A truncated copy with an equivalent spelling paid its row twice

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** `00123` was cut to `0012` and paid. The complete file, saved by a spreadsheet as `123`, paid again. So did other letter case and Unicode forms.

**Cause.** The check for truncation compared bytes.

**Fix.** It also compares the normalized, decomposed references.

**Test.** `truncated_reference_is_recognized_in_an_equivalent_spelling`.

**Cost.** The refusal in `clients-unterminated-file-blocks-longer-reference.md` applies to those spellings too.
