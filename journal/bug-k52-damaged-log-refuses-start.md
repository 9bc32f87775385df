# A missing segment, or damage in the newest blocks, refuses the start

Known from the manual. Open: `a_store_without_an_old_segment_opens_for_repair` is expected to fail.

**Cause.** Start-up needs every segment file, and never ends the log earlier.

## Failed attempts

An automatic repair counted a missing old segment as damaged, and moved the log from a damaged segment on to another directory. It worked
while peers held the blocks. A rerun of the test of `bug-storage-lost-last-segment-undetected.md` then showed a node that started below the
height that it had reported. By the code, the repair also moved the whole log aside if the previous segment was compacted, or if a pruned node's
snapshots were missing, including blocks that only this node held. Putting the file back no longer helped.

A node cannot know whether the file still exists elsewhere, or whether a peer holds its blocks. The refusal costs one node's availability and
loses nothing, so the repair was reverted. `tests/test_damaged_log.py` fails with it.
