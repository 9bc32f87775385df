# A missing segment, or damage in the newest blocks, refused the start

Known from the manual.

**Cause.** Start-up needed every segment file, and had no way to end the log earlier.

**Fix.** A missing old segment counts as a damaged one, which the archive replaces. Treating it as a gap was rejected: the index would skip its
heights, and omit them if the file came back. Damage that start-up reads moves the log from that segment on to `damaged-<number>/`. What remains
is like a restored backup, so the marker decides the trust. A lost `log/pruned` is inferred.

A halted log is never shortened, because the evidence could be in the damaged part. Neither is one of an earlier format, which records
no halt outside the log. `successor retire` and `create` do not repair, because a report must not lose blocks.

**Tests.** `a_store_without_an_old_segment_opens_for_repair`, which replaces a test of the refusal,
`a_log_with_a_damaged_or_missing_last_segment_continues_untrusted_unless_it_has_halted`, `a_pruned_store_opens_without_its_pruning_file`, and
`test_node_replaces_its_damaged_segments_from_peers` on real nodes.

**Cost.** The moved files take space until the operator deletes them. The disk is untrusted until the node has signed again.
