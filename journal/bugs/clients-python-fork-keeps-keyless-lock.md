# A forked worker kept the lock of a keyless payment

**Found by** an independent, model-run test of the clients.

**Symptom.** After the parent's crash, 1 to 3 of 100 identical calls paid again.

**Cause.** Another thread could fork between `os.open` and the registration of the handler that closes the child's copy.

**Fix.** One lock covers both steps, and every fork takes it.

**Test.** `test_child_keeps_no_lock_that_another_thread_was_opening`.

- **Cost.** None known.
