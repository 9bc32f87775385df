# A worker process removed a record too early, or never

Both were found on real processes by an independent, model-run test of the [fix for unjoined threads](clients-worker-thread-loses-returned-record.md), which caused the second.

**Symptom.** A `multiprocessing` worker paid, and was killed while it flushed the outcome to a queue. The retry paid again. And a worker that had paid
through an open `ThreadPoolExecutor` left its record after a clean exit, so a later retry raised `AmbiguousRetryError`.

**Cause.** The main thread's finalizer ran before queues were flushed and threads joined. `multiprocessing` then cleared its registry, with the other threads' finalizers.

**Fix.** The main thread's finalizer has the lowest priority, and removes the record only after the other threads have ended. Those use `weakref.finalize`. Rust has no such finalizer.

**Test.** `test_record_stays_only_if_the_worker_process_is_killed_during_its_exit`; three of its four cases fail without the fix.

**Cost.** A worker that exits beside a running thread starts one more non-daemon thread, which joins it. After 5 s it leaves the record, so a retry is refused.

**Regression.** Without that timeout, a worker deadlocked if one of its threads joined all others. A second such test found it, and
`test_worker_process_exits_although_one_of_its_threads_joins_all_others` shows it.
