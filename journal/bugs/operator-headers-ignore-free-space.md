# Pruned headers were never deleted for space while the log had two segments

Found by an independent, model-run test of the operator's tools.

**Symptom.** With 52 MB free and `min_free_bytes` of 1 GB, the header files only grew.

**Cause.** Any second segment counted as prunable, even if the snapshot needed the first.

**Fix.** Only a segment that ends at or below the snapshot counts.

**Test.** `headers_are_deleted_for_space_if_the_snapshot_needs_all_segments`.

**Cost.** Such a node keeps fewer headers for returning peers.
