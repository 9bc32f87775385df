# A missing segment, or damage in the newest blocks, refuses the start

Known from the manual. Partly fixed.

**Cause.** Start-up required every segment file, and never ends the log earlier.

**Fix.** A missing segment below the last counts as damaged if its `.heights` file exists. Start-up names it, its reads fail, and peers
replace its blocks. No file is moved and no height is lost, so putting the file back still works.

**Tests.** `a_missing_old_segment_fails_its_reads_until_it_is_put_back_or_fetched`, `heights_files_do_not_replace_the_newest_segments` and
`test_node_without_an_old_segment_starts_and_fetches_its_blocks`.

**Cost.** The node starts even if no peer holds the blocks. At first [only a read started the fetch](storage-missing-segment-never-fetched.md).

**Open.** The loss of the newest blocks, for the reason below. A segment that is lost with its `.heights` file looks like a lost `log/pruned`:
`a_store_without_an_old_segment_and_its_heights_file_opens_for_repair` is expected to fail.

## Failed attempts

An automatic repair counted a missing old segment as damaged, and moved the log from a damaged segment on to another directory. It worked
while peers held the blocks. A rerun of the test of `storage-lost-last-segment-undetected.md` then showed a node that started below the
height that it had reported. By the code, the repair also moved the whole log aside if the previous segment was compacted, or if a pruned node's
snapshots were missing, including blocks that only this node held. Putting the file back no longer helped.

A node cannot know whether the file still exists elsewhere, or whether a peer holds its blocks. The refusal costs one node's availability and
loses nothing, so the repair was reverted. `tests/test_damaged_log.py` fails with it.
