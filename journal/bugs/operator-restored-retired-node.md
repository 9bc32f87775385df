# A retired node from a backup served old balances without `syncing`

Found by an independent, model-run test of the operator's tools.

**Symptom.** It answered with the balance of height 7, after it had reported height 65.

**Cause.** The API replaced `syncing` for any retired key, but `key-state` also retires a key in an old copy of the directory.

**Fix.** `retire` on a trusted disk, and `create`, record the reported block in `key-state`. A node answers only from that block on. A restored
one fetches it from the other old nodes, restarts itself, and reports it final again. Its peers' height would not do, because they can be behind.

A first fix answered only if the log itself recorded the retirement, which left a restored node `syncing` for good.

**Tests.** `test_retired_node_serves_no_balance_of_an_earlier_backup` and `test_restored_retired_node_answers_once_it_has_caught_up`.

**Cost.** One file. As on any old node, committed blocks above those of the reports keep it `syncing` until `create` is repeated.
