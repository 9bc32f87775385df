# Turning pruning on hid the default archive

- **Found by** an independent, model-run test of operations. The packs stayed on the disk unused, and their accounts could not pay.
- **Cause.** The store opened no catalog without an archive.
- **Fix.** It keeps reading those packs, and the payment index copies from them.
- **Cost.** They are neither repaired nor deleted.
- **Test.** `a_store_that_starts_to_prune_keeps_reading_its_default_archive`.
