# A worker process removed the record of a thread that still ran

Found on real processes by an independent, model-run test of the [fix for clean exits](clients-returned-record-regressions.md), which caused it.

**Symptom.** A thread of a `multiprocessing` worker paid, and the worker's target returned without joining it. After SIGKILL, the retry paid again.

**Cause.** A worker runs its exit finalizers before it joins its threads.

**Fix.** Only the main thread's record is removed at the exit. Another thread's goes when that thread ends. Rust has no such finalizer.

**Test.** `test_record_of_a_thread_outlasts_the_target_of_its_worker_process`.

**Cost.** None.
