# A truncated old segment was not fetched without a read

Found by an independent, model-run test of real nodes, after [the fix for empty segments](storage-empty-segment-never-fetched.md).

**Symptom.** The node stayed ready and fetched nothing. Once its peers had pruned, the blocks were lost.

**Cause.** Start-up read only the first record of a log segment, and nothing of an indexed archive segment.

**Fix.** Start-up compares a log segment's length with its watermark, and requests each height whose records end beyond the file. Compaction skips such a
segment, because its new watermark would hide the loss. An archive segment that is missing or ends before its last record counts as a gap.

**Tests.** `a_truncated_segment_is_requested_without_a_read`, `a_truncated_compacted_segment_is_requested_without_a_read` and
`a_truncated_or_missing_archive_segment_is_requested_without_a_read`.

**Cost.** A few small reads per segment at start-up, not measured. The intact start of a truncated archive segment, under 128 blocks, is not served until a peer replaces it.
