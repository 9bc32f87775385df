# An interruption at the end of `send_transfer` made its retry pay again

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Beside a busy Python thread, Ctrl-C just after finality doubled 11 of 90 payments. With 100 threads, 100 kills doubled three.

**Cause.** The call removes its entry, and then still runs until it returns.

**Fix.** Python restores the entry after any exception up to the return. Rust has no cancellation point there.

**A killed process** was first thought beyond repair: one that is killed just before the return leaves the same files as one that is killed just after it, as it begins
a second identical payment. A second model found that this argument omits a third answer, which is right in both cases: pay nothing, and say that the retry is ambiguous.
Both SDKs now move the entry to `returned-v1`, and hold its lock until the thread begins another payment or exits. A retry that would make a new payment
fails if it finds an identical, unlocked record there. `transfer` removes its entry after it has printed the outcome, and needs no record.

**Test.** `test_call_that_ends_after_removing_its_entry_pays_once`, `retry_pays_nothing_for_a_process_that_was_killed_as_its_call_returned`.
On real nodes, 11 kills of a Python process with 100 threads gave two ambiguous retries, and all 1,100 payments settled once.

**Cost.** One open file per thread that has paid. A killed process leaves that file. An identical retry that has nothing to resume then needs a check of the history
and a plain call, until the file is deleted.
