# A node with served accounts never pruned again after another file had filled its disk

Found by an independent, model-run test of the storage tiers. Caused by [the fix that makes pruning wait](disks-min-free-bytes-prunes-before-index.md).

**Symptom.** It deleted one segment, stopped, and restarted without deleting another.

**Cause.** Only one segment was extracted in advance, whose file can stay for the next one. And a start pruned once, before any thread had released a block.

**Fix.** Eight segments are extracted in advance, and a start with under 32 MiB free prunes for up to 3 s.

**Cost.** Those 3 s, and the extracts of eight segments.

**Test.** `test_node_prunes_for_space_when_it_starts_on_a_full_disk`.
