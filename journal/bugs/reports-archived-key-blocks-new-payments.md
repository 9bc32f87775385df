# In an archive outage, one old key blocked unrelated new payments

**Found by** an independent, model-run test of reports and the gateway.

**Symptom.** The payments that the gateway had grouped with it stayed `unknown`.

**Cause.** One unreadable block failed the whole look-up.

**Fix.** The node then reads each id from its local blocks, and answers `unknown` only for those that fail. If all do, it returns the error.

**Test.** `an_unreadable_block_leaves_only_its_own_ids_unknown`.

- **Cost.** None without a failure.
