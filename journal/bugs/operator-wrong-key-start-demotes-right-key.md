# One start with another key made the directory untrusted for its own

Found by an independent, model-run test of the operator's tools. A regression from sharing one signing state among all keys.

**Symptom.** After a start with a new `key_file` and no `previous_key_file`, the old key was untrusted too. With one more empty disk of
four, finality never resumed.

**Cause.** The unknown key stored its untrusted signing state over the only one.

**Fix.** Only keys that have replaced each other share a state. If both configured keys have separate states, the node takes the
previous key's and is untrusted, because neither covers both. The conversion from format 2 had trusted the new key's state in that case,
which may lack the previous key's signatures.

A first start on a directory of format 2 also replaced the `format` file, whose ctime proved the other key's original. That proof now becomes
the other key's mark first.

**Tests.** `an_original_stays_trusted_after_a_first_start_with_another_key`,
`an_unrelated_key_has_its_own_signing_state` and `an_original_whose_two_keys_have_separate_signing_states_is_untrusted`.

**Cost.** None.
