# A replaced archive segment returned at a restart

Found while writing the missing test of `f136f48`. It predates that commit, and was not run on real nodes.

**Symptom.** After a restart, blocks were read from a damaged segment although a longer, intact one had replaced it.

**Cause.** A segment removes those that it contains when it is published. Of two with the same last height, the start published the shorter one last.

**Fix.** Publishing the longer one last caused [a regression](storage-restart-hides-shorter-replacement.md). A read now tries both.

**Test.** `a_segment_replaces_exactly_the_segments_that_it_contains`.

**Cost.** A read of damaged blocks tries each overlapping segment.
