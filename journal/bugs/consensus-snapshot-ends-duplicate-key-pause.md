# A snapshot ended the signing pause of a duplicated key

**Found by** an independent, model-run test of the fix in `consensus-duplicate-keys-that-met-double-spend.md`, on real nodes.

**Symptom.** Three of four signers had stopped signing because of copies. They fell behind their peers' pruning limit, installed a
snapshot and signed again without a restart. Separated from the copies, they finalized a double spend in 2 of 2 runs.

**Cause.** The pause was a field of the engine, and a snapshot starts a new engine.

**Fix.** Each engine inherits the pause from the previous one of its process.

**Tests.** `a_new_engine_inherits_the_signing_pause_of_a_duplicated_key`, `an_engine_keeps_the_inherited_is_key_in_use`.

**Cost.** None beyond the documented restart.
