# Pruning could start before the payment index

- **Found by** an independent, model-run test of operations. After `retained_heights` was added, about half of the starts deleted blocks that the index had not copied.
- **Cause.** The storage thread started before the index set its limit, and any error of the index lifted it.
- **Fix.** The limit is set when the store opens, and only a repeated failure lifts it.
- **Cost.** None.
- **Test.** `test_node_that_starts_to_prune_first_copies_the_payments_into_its_index`.
