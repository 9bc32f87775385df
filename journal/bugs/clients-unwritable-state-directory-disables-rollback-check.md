# An unwritable state directory disabled the check for rollbacks

**Found by** an independent, model-run test of the clients.

**Symptom.** One gateway answered `final`, and then `rejected` from a cut-off node.

**Cause.** The failed write returned before the block was stored in memory.

**Fix.** Memory comes first, and a failed write is logged once.

**Test.** `block_is_remembered_if_its_file_is_unwritable_or_another_process_keeps_the_lock`.

- **Cost.** None known.
