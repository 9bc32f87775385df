# `successor retire` failed on a missing segment

Suspected in an independent, model-run test of storage faults, and reproduced in a unit test.

**Symptom.** A node that ran without an old segment could not retire if that segment was within its last 128 heights.

**Cause.** The report carries those blocks for survivors that are behind, and any failed read ended the command.

**Fix.** The report starts above the highest lost block that the node has reported final. `create` checks `final_height` and `final_hash`, so the omission
cannot shorten a successor. A lost block above `final_height` remains an error.

**Test.** `a_report_omits_a_missing_or_damaged_segment_only_if_its_blocks_are_reported_final`.

**Cost.** A survivor below that block must catch up from peers first.
