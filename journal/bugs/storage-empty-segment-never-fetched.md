# An empty sealed segment was not fetched without a read

Found by an independent, model-run test of real nodes. The node stayed ready and fetched nothing. Once its peer had pruned, the blocks were lost.

**Cause.** Start-up [queued a segment for repair](storage-missing-segment-never-fetched.md) only if one of its files did not exist.

**Fix.** It opens both files and reads the start of each.

**Test.** `an_empty_segment_is_requested_without_a_read`.

**Cost.** A few small reads per segment at start-up, not measured. A [later truncation](storage-truncated-segment-never-fetched.md) was still found only by a read.
