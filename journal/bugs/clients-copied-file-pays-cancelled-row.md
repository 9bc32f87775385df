# A copied or regenerated payment file paid a cancelled row

Found by an independent, model-run test of the clients.

**Symptom.** `pay` of the copy exited with 0, and paid the row.

**Cause.** A cancellation names only a slot, so `pay` applied it only to files with an earlier modification time.

**Fix.** `pay` records the slot of each row before it sends. A row that was signed for a cancelled slot stays unpaid in any file, until
`--ignore-cancellations`. Records of other final slots are removed.

**Rejected on paper.** Applying a cancellation to its lane for good stops one row in 1,024 of all later files. Naming the rows in the
cancellation needs the target's content, which an id does not give.

**Test.** `running_pay_reports_a_cancelled_row_and_leaves_it_unpaid`.

**Cost.** One synced file per round, with 18 bytes per row (computed). Saving the file again no longer confirms such a row.

**Remains.** A run without that state directory has only the modification time. `copy_of_a_file_does_not_pay_its_cancelled_row` is
expected to fail.

## Why no fix is possible

Take two rows with one lane. Either is signed on another machine, reaches no node, and is cancelled by its id. A cancellation depends only on its
slot, so both executions give the same chain. A later file with the first row must be refused in one and paid in the other. Refusing in both would
call every later row of that lane cancelled. The target's digest in the cancellation would not help, because it also covers the other rows of
the transaction and a random owner. The row is paid at most once in every case.

A second model has checked this argument. It covers a target that no node holds. For a pending one, a cancellation would need a new format to name the rows.
