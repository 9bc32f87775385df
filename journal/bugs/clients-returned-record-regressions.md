# The record of a returned payment hid outcomes, and outlasted clean exits

Found on real processes by an independent, model-run test of the clients' fixes. All three are regressions of `returned-v1`.

| Symptom | Cause | Fix |
|---|---|---|
| Without a writable `returned-v1`, a payment settled, and each call raised `PermissionError` | The directory is first used after the settlement | Both SDKs then keep the record in the journal's directory |
| A `multiprocessing` worker that exited with 0 left its record, so identical retries exited with 4 | Workers run no `atexit` handlers | `multiprocessing.util.Finalize` removes the record |
| A forked child printed a traceback | Its finalizer used the parent's closed file | `Finalize` does not run in another process |

**Test.** `payment_needs_no_writable_directory_beside_the_journal`, `test_call_that_ends_after_removing_its_entry_pays_once`,
`test_worker_process_exits_without_a_record_or_a_traceback`.

**Cost.** A retry that has nothing to resume lists the journal once more. A daemon thread's record still stays, because the exit can stop it before its call returns.
