# A node was ready while its backfill paused for space

Found by an independent, model-run test of real nodes.

**Symptom.** With under twice `storage.min_free_bytes` free, each empty node was ready without any old block. A rolling disk replacement erased the history, although it fitted.

**Cause.** The margin that keeps a pruning node from refilling its disk also applied to a node that had never pruned. A paused backfill counts as complete.

**Fix.** Until it has pruned, a node fetches down to 512 MiB above `min_free_bytes`. The headers of pruned blocks record that across restarts.

**Test.** `only_a_node_that_has_pruned_pauses_the_backfill_below_twice_min_free_bytes`.

**Cost.** Such a joiner fills more of its disk, and is unready meanwhile.

**Remains.** Within those 512 MiB the node is ready without the blocks (`a_node_within_twice_reserved_bytes_of_its_limit_fetches_old_blocks_that_fit`). Failing readiness during
the pause was rejected: every node whose disk is smaller than the history would be unready permanently, and with equal disks all at once.
[Pruning by age](storage-retention-pauses-backfill.md) still restores the larger margin.
