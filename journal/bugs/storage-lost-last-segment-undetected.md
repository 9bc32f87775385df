# A lost last segment went unnoticed

Found by an independent, model-run test of the storage.

**Symptom.** The node started below its final height, and appended to a compacted segment.

**Cause.** Compaction erased the watermark's `has_successor` flag.

**Fix.** A compacted segment always has a successor, which also covers existing files. It has no cost.

**Test.** `the_loss_of_the_segments_above_a_compacted_one_is_detected`.
