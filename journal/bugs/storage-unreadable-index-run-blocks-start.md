# An unreadable index run blocked the start

Found by an independent, model-run test of the storage.

**Symptom and cause.** Start-up rebuilt a run after a checksum error, but exited on EIO.

**Fix.** It uses `is_damage`, like the other repairs. It has no cost.

**Test.** `an_unreadable_index_run_is_rebuilt_at_the_start`, with a dangling link. The reproduction injects EIO with strace.
