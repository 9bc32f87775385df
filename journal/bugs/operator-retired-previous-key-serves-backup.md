# One start with a retired `previous_key_file` let a live key answer from a backup

Found by an independent, model-run test of the operator's tools.

**Symptom.** A new key ran once beside a retired previous key, and then alone. After a later restore its node never reported `syncing`, and served the backup's balances.

**Cause.** `raise_last_block` wrote `last-block` for both configured keys. The new key's file never advanced again, so every later backup counted as complete.

**Fix.** Only a key whose own retirement is recorded gets the file. No release has written it.

**Test.** `a_start_beside_a_retired_previous_key_gives_the_new_key_no_last_block`.

**Cost.** None.
