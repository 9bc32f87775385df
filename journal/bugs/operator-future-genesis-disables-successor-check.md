# A genesis timestamp in the future allowed a second successor

Found by an independent, model-run test of the operator's tools.

**Symptom.** `successor create` with the first network's configuration succeeded after a successor had run, and lacked its transfers.

**Cause.** A successor counted only if it was not older than the genesis, whose timestamp does not bound those of blocks.

**Fix.** A network without a predecessor precedes every successor of its name.

**Test.** `only_the_successor_that_the_key_has_started_last_has_none`, whose first network is now the newest.

**Cost.** A key that is reused on an unrelated network of the same name needs `--allow-lost-finality` for its successor.
