# Renewed reports shortened `outcomes.csv`

Found by an independent, model-run test of real nodes.

**Symptom.** After the old nodes had run, a repeated `retire` and `create --existing-genesis` wrote 14 of 84 transactions. The others were final on every reporter's old node.

**Cause.** The file starts above the lowest final height of the reports, which had risen.

**Fix.** `--existing-genesis` also lists the adopted heights that an earlier `create` has recorded, within the same limit of 128 heights.

**Test.** `a_repetition_with_renewed_reports_lists_the_recorded_adopted_blocks`.

**Cost.** After several successors were created, the file can have additional final rows.

**Remains.** `c5a38ba` records no such heights, and the genesis does not show them (`a_repetition_with_renewed_reports_lists_the_blocks_that_c5a38ba_adopted`).
