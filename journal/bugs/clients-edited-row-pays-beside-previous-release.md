# The upgrade step for `="00123"` paid the row beside an open one of `c5a38ba`

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** A partitioned node held the old row. The new `pay` refused the file, the user removed the `=`, and both rows settled.

**Cause.** A regression of that refusal. The two rows differ in lane and reference lock, and both took the lock of their amount shared.

**Fix.** A row whose reference cell has quotation marks takes that lock exclusively. The error and the upgrade step keep them.

**Test.** `row_without_its_equals_sign_excludes_the_open_row_of_the_previous_release`.

**Regression.** Exporters quote every cell. In an independent, model-run test on real nodes, 24 such files of 200 rows lost over 16,500 fees to each other, and up to 50 rows
stayed rejected. The lock is now exclusive only if no exporter explains the quotation marks, or for a number that a spreadsheet would rewrite:
`unrelated_rows_that_an_exporter_has_quoted_do_not_reject_each_other`.

**Cost.** Concurrent runs of files with such references, as with quoted, zero-padded numbers, need more rounds and fees, as with references that are not ASCII. That is why not every row takes the lock.

**Remains.** As under `c5a38ba`, a cell that has also lost its quotation marks, or whose marks an exporter explains, does not exclude that open row, and `00123` does not exclude an open transfer
of that release with `="00123"`.
`pay` [no longer demands the edit](clients-quoted-row-pays-beside-previous-release.md), so this needs a user or a spreadsheet that changes the cell.
Closing it would add the third lock, and so a transfer to the sender and its fee, to ordinary rows for good. `123` would need 40 locks for its zero paddings.
`row_without_its_equals_sign_excludes_an_open_transfer_of_the_previous_release` is expected to fail.
