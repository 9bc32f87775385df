# A replaced node was ready although no peer had delivered its old blocks

Found by reading; the manual named it.

**Symptom.** An operator who waits only for `/v1/ready` could erase the last copy.

**Cause.** A node could not tell a loss from a history that it never had. Failing for every gap would leave each joiner of a pruned network unready for ever.

**Fix.** `key-state` records the heights that the node has held, every 10 s. `/v1/ready` fails while one of them is missing, until a peer or a restore supplies it, or the operator deletes the record.

**Cost.** After a loss that no peer repairs, such as a recovery from backups beside a pruning node, the operator must act. `?ignore_history=true` is unaffected. A new `key-state` is [partly](storage-new-key-state-ready-without-history.md) covered. One last used by an earlier release, and an unmounted archive, are not.

**Test.** `test_replaced_node_is_not_ready_without_the_blocks_that_it_had` and `a_new_disk_has_lost_history_until_it_has_every_block_of_the_old_one`.
