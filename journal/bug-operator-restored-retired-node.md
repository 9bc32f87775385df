# A retired node from a backup served old balances without `syncing`

Found by an independent, model-run test of the operator's tools.

**Symptom.** It answered with the balance of height 7, after it had reported height 65.

**Cause.** The API replaced `syncing` for any retired key, but `key-state` also retires a key in an old copy of the directory.

**Fix.** It does so only if the log itself records the retirement.

**Test.** `a_key_that_has_run_on_a_successor_is_retired_in_an_empty_directory_of_the_predecessor` covers the store's part, and
`test_retired_node_serves_no_balance_of_an_earlier_backup` a real node. Both fail without the fix.

**Cost.** Such a node answers no account query.

**Remains.** It stays `syncing` after it has fetched all blocks, because no quorum reports any more. No fix was attempted: the node
does not know which height it had reported, and its peers can be behind that, so ending `syncing` at their height would bring the bug back.
`test_restored_retired_node_answers_once_it_has_caught_up` is the expected failure.
