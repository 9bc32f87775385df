# A quoted reference escaped the guard and `find`

Found on real processes by an independent, model-run test of successor networks and upgrades.

**Symptom.** A row with `="00123"`, an earlier draft and a keyed transfer with that text all settled, and `find` denied the
row.

**Cause.** A regression: only `pay` removed the quotation marks, so its row had another lane and lock.

**Fix.** Undone. The cell is paid as it is, and only comparisons ignore the quotation marks.

**Test.** `row_with_two_readings_and_an_open_transaction_with_any_of_its_locks_settle_once`.

**Cost.** None.
