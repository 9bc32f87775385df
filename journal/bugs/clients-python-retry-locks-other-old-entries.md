# A Python retry hid other payments' journal entries

**Found by** an independent, model-run test of the clients.

**Symptom.** With 16 threads, 5 of 120 abandoned payments were paid again.

**Cause.** `find_old_entry` locked each file before it compared it, and a locked entry counts as a running call's.

**Fix.** It compares first, and locks only a match.

**Test.** `test_retry_locks_no_old_entry_of_another_payment`.

- **Cost.** None known.
