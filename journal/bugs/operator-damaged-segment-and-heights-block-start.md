# A damaged old segment without its `.heights` file blocked the start

Found by an independent, model-run test of the operator's tools.

**Symptom and cause.** Start-up rebuilds a missing `.heights` file from its segment, and exited if that was damaged. Either fault alone was
repaired.

**Fix.** The node starts without that file. Reads of those heights find damage, and peers replace the blocks.

**Test.** `a_damaged_segment_without_its_heights_file_is_replaced`.

**Cost.** Not measured.

## Related faults, found by reading

| Fault | Result |
|---|---|
| EIO in one watermark slot blocked the start | Fixed: the other slot counts, and a slot is written as a whole block, which needs no read. `one_unreadable_watermark_slot_is_skipped` covers only the choice; no real bad sector was tested |
| The temporary file of an index merge made a node with `min_free_bytes` prune | Fixed: pruning counts the space that the merge returns (`the_space_that_a_merge_returns_does_not_start_pruning`) |
| A node that waited for disk space failed to restart if its binary had been replaced | Fixed: it restarts the running binary, through `/proc/self/exe`. `tests/test_mounts.py` |
| A joined node that prunes for space never fetches its old blocks | Not a fault any more: it prunes only if configured to, and fetching older blocks would displace newer ones |

## What still needs an operator (K52)

A missing segment or `log/pruned`, damage in the last segment or above the snapshot, and a damaged snapshot whose fallback blocks are
pruned still refuse the start. The only automatic repair would be to discard the directory. That can delete the last copy of pruned
history, or the evidence of a halt, and a missing file often means an unfinished restore. The node names the file, and starts with an
empty directory as soon as the operator moves the old one aside.
