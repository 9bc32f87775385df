# An abandoned payment whose block was pruned blocked every identical payment

Found on real processes by an independent, model-run test of the clients on pruned nodes and successor networks.

**Symptom.** Each identical call waited for its whole timeout, exited with 3, and advised only `--retry`.

**Cause.** The settlement treats `history_unavailable` as temporary, which it is while a node fetches old blocks.

**Fix.** A call that resumes an entry asks each node for its slot. If all lack that block and none is fetching it, the call ends at
once as unknown, and names the entry's file. A node with the block resolves the entry. Deleting the file permits a new payment.

**Rejected.** Resolving the entry without the block. The lane's state is the same whether the transaction settled, was rejected
or lost its slot, so neither answer has proof. Letting `from_height` discard the entry would pay again, as in
`clients-from-height-disables-journal-on-successor.md`.

**Test.** `entry_whose_block_is_pruned_stays_until_a_node_has_that_block`, and its equivalent in `test_missing_history.py`.

**Cost.** In Rust, one more request per resumed payment.

**With payment ids**, the index outlives the blocks, so the entry has an outcome: `abandoned_payment_whose_block_no_node_stores_has_an_outcome`.

**A plain transaction** is found by its reference in the index of a node that has pruned its block: `abandoned_plain_transaction_whose_block_no_node_stores_is_found_by_its_reference`, `test_old_entry_without_its_block_is_found_by_its_reference`.

**Remains.** One that has no reference, has not settled, or needs `max_risk` still needs its block. The index has no key for it, and the lane's state is the same for every outcome.
