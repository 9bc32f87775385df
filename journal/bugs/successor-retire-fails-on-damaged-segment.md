# `successor retire` and `create` failed on a damaged segment

Found by an independent, model-run test of real nodes.

**Symptom.** `retire` failed on zeroed pages within the last 128 heights. `create` failed with a bare file error if `outcomes.csv` needed a lost block.

**Cause.** `retire` checked only that the segments exist with their full length.

**Fix.** It reads each block that is reported final, and starts the report above the last unreadable one. `create` needs the block, so it still fails, but names the height and the repair.

**Test.** `a_report_omits_a_missing_or_damaged_segment_only_if_its_blocks_are_reported_final`.

**Cost.** `retire` reads up to 128 blocks twice.
