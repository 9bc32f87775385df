# A restart hid the shorter replacement of a damaged archive segment

Found by an independent, model-run test of real nodes. A regression of [an earlier fix](storage-contained-segment-returns-at-restart.md).

**Symptom.** A peer had pruned the start of a damaged segment, so the replacement was shorter. After a restart, its blocks returned HTTP 500 again.

**Cause.** A segment hid those that it contained, but the length does not say which one is intact.

**Fix.** No segment hides another. A read tries each one that contains the height. The case that found the bug now returns 200.

**Test.** `a_shorter_replacement_of_a_damaged_segment_is_read_after_a_restart`.

**Cost.** A read may try a damaged segment first.
