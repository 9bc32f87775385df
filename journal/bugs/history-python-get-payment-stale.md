# Python's `get_payment` denied a paid key while its node was cut off

**Found by** an independent, model-run test of clients' histories under faults.

**Symptom.** It returned `not_found` or `rejected` 60 s after the payment was final.

**Cause.** Only the reason `syncing` counted as stale.

**Fix.** It returns only a [current answer](../current-answers.md), which also covers the seconds before a node states a reason. `get_policy` and `get_reserve` raise while finality is withheld.

**Cost.** A status other than `final`, `cancelled` or `pending` takes one round of finality.

**Test.** `test_get_payment_needs_a_new_final_block`.
