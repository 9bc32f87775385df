# `successor create` failed with a bare file error on a reporter's final block

Found by an independent, model-run test of real nodes.

**Symptom.** If a missing or zeroed segment held the block at a report's `final_height`, the error named only that report and the file.

**Cause.** Only the reading of whole blocks [added the advice](successor-retire-fails-on-damaged-segment.md), and the check of a report reads a header first.

**Fix.** Both name the height and the repair.

**Test.** `a_report_omits_a_missing_or_damaged_segment_only_if_its_blocks_are_reported_final` fails without the fix.

**Cost.** None.
