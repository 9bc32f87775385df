# A file's draft paid an invoice again if an earlier row had its reference

**Found by** an independent, model-run test of the fixes, as a dishonest counterparty.

**Symptom.** `pay` paid the second row under another key, and the signed draft then paid it too.

**Cause.** Only the first row with a reference takes its lock id. A run with a key defers the others, but a draft contained them all.

**Fix.** All rows of a reference take [its lock](../invoice-locks.md), in one batch. Cost: beyond 256 such rows, the others need a later draft, or `--allow-repeated-references`.

**Test.** `rows_of_one_reference_share_a_batch_and_all_conflict_with_another_run`.
