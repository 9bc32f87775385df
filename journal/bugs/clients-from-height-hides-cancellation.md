# `pay --from-height` paid a row that was cancelled below that height

Found by a model-run reading of the code.

**Symptom.** The run exited with 0, although the state directory recorded the row's cancelled slot.

**Cause.** Cancelled slots came only from the history above `from_height`.

**Fix.** `pay` also reads each recorded final slot of an unpaid row. If no node has that block, it refuses the file.

**Test.** `running_pay_reports_a_cancelled_row_and_leaves_it_unpaid`.

**Cost.** One request per such slot.
