# A quoted reference escaped the guard and `find`

Found on real processes by an independent, model-run test of successor networks and upgrades.

**Symptom.** A row with `="00123"`, an earlier draft and a keyed transfer with that text all settled, and `find` denied the
row.

**Cause.** A regression: only `pay` removed the quotation marks, so its row had another lane and lock.

**Fix.** Undone. The cell is paid as it is, and only comparisons ignore the quotation marks.

**Test.** `unpaid_reference_with_two_readings_is_refused`, since such a cell is [now refused](bug-clients-quoted-row-pays-beside-previous-release.md).

**Cost.** None.
