# Pruning for space deleted blocks that the payment index had yet to copy

- **Found by** an independent, model-run test of the storage fixes, with `min_free_bytes` set above the free space of a default node.
- **Cause.** Pruning for space ignored the index's limit, however much space was left.
- **Fix.** It waits for the index while half of `min_free_bytes` is free. Below that the index cannot write, and blocks still go first.
- **Cost.** The free space can fall to that half while the index is behind.
- **Test.** `pruning_for_space_waits_for_the_pruning_limit_while_half_of_the_space_is_free`.
