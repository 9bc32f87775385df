# An outdated keyed policy change restored a removed key

**Found by** an independent, model-run test of earlier leads.

**Symptom.** Of two changes from one policy, both settled if one had an idempotency key. The removed key then paid.

**Cause.** Only plain changes competed, for a slot. A batch had no precondition, and took no slot.

**Fix.** In [block version 5](../block-version-5.md), a change is rejected as `keys_changed` if the policy has changed above its checked height. A network at version 4 keeps the bug until it activates that. Cost: one record per account that changes its policy.

**Test.** `a_policy_change_fails_after_one_above_its_checked_height_from_version_5_on`, `of_a_keyed_and_a_plain_policy_change_only_the_first_settles`.
