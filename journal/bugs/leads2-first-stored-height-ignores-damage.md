# `first_stored_height` ignored a wrong checksum and lost default packs

Found by an independent, model-run test of storage.

**Symptom.** It stayed 1 while reads of old blocks failed.

**Cause.** A damaged height was forgotten when sync took it, and nothing inspected the packs of a node that had started to prune.

**Fix.** The height counts as lost until it is replaced or readable, and is read and requested again every 10 s. A thread checks those packs at each start and after a failed read.

**Cost.** A restart forgets a wrong checksum until the next read. Those packs are reported, but not repaired.

**Test.** `a_block_with_a_wrong_checksum_is_lost_and_requested_until_it_is_replaced` and `the_first_intact_height_of_a_pruning_store_is_above_its_lost_default_packs`.
