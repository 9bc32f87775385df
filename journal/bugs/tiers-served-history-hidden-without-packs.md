# A change from an archive to pruning hid the served accounts' history

Found by an independent, model-run test of the storage tiers.

**Symptom.** Once the packs were deleted or no longer configured, history and past balances answered 410, although `served/` was intact.

**Cause.** The store dropped the whole catalog with the packs.

**Fix.** It keeps reading those extracts through that catalog.

**Remains.** They were written without votes and other blocks' headers. So a search by date fails at those heights, and so does a past balance across an extract with a vote of the account, or with a false match of its key (one in about 2,048, computed).
Both work if the node has first run with pruning and its default packs, until it stops logging `copied the history of served accounts`.

**Test.** `the_extracts_of_an_archive_stay_readable_after_a_change_to_pruning_that_deletes_its_packs`.
