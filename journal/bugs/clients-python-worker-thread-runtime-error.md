# A worker thread raised `RuntimeError`, and its payment settled

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Once the main thread had ended, a call with several URLs failed after it had sent its transaction.

**Cause.** `ThreadPoolExecutor` refuses work during the shutdown of the interpreter.

**Fix.** Requests to all nodes use plain threads, or run in sequence if none can be started.

**Test.** `test_worker_thread_outlives_the_main_thread`.

**Cost.** None.
