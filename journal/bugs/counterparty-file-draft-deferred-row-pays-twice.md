# A file's draft paid an invoice again if an earlier row had its reference

**Found by** an independent, model-run test of the fixes, as a dishonest counterparty.

**Symptom.** `pay` paid the second row under another key, and the signed draft then paid it too.

**Cause.** Only the first row with a reference takes its lock id. A run with a key defers the others, but a draft contained them all.

**Fix.** Preparing and checking a draft refuse a deferred row. Cost: such rows need a later draft, or `--allow-repeated-references`.

**Test.** `draft_cannot_have_a_row_that_waits_for_another_with_its_reference`.
