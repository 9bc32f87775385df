# The dashboard of a node without old blocks showed no payments

Found twice, by independent, model-run tests of the dashboard's and the API's fixes. Those fixes had caused it.

**Symptom.** On a pruned node, an account with under 20 events had no rows. During a backfill, its balance was missing too.

**Cause.** The search had begun to join pages, and a refusal of a later page discarded the earlier ones. During a backfill,
that refusal had become `syncing`, which the page did not expect.

**Fix.** Both refusals end the search, which shows what it has found and says that it is incomplete. It has no cost.

**Test.** `test_node_without_old_blocks_shows_the_payments_that_it_has`.
