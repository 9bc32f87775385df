# A paused gateway blocked the other clients of its machine

**Found by** an independent, model-run test of the clients.

**Symptom.** Other gateways and commands reported no outcome, beyond their timeouts.

**Cause.** They waited without a limit for the lock of the last final block's file.

**Fix.** After 0.1 s a client writes without the lock. The write has one thread of its own, for which an outcome waits at most 2 s.

**Cost.** A resumed process can replace the file with an earlier final block.

**Test.** `block_is_remembered_if_its_file_is_unwritable_or_another_process_keeps_the_lock`.
