# A forked Python worker could deadlock

The script of an independent, model-run test of [forked workers](clients-python-forked-workers-pay-key-twice.md) hung once for 900 s, and passed four more times.

**The hang is Python's.** The script's workers inherited a `SIGTERM` handler that was written in Python. `Pool.terminate` holds the task queue's lock and sends that signal.
A worker that gets it just before `sem_wait` has only noted it, and then waits for the lock forever. Real processes, Python 3.11.7, a loaded machine, 300 s each:

| Pool of four workers | Pools | Hangs |
|---|---|---|
| With the handler, repeating keyed payments | 1,091 | 18 |
| With the handler, without importing the SDK | 634 | 27 |
| Without the handler, repeating keyed payments | 2,867 | 0 |

`faulthandler` showed the hung workers in `SimpleQueue.get`, with no SDK frame. The original hang left no stack. The manual now advises resetting the handler.

**A deadlock of the SDK**, found by reading: a fork handler closed the record of a killed process, which a retry in another thread could be reading. The file was buffered, so
`close` waited for a lock that no thread of the child would release.

**Fix.** The file is unbuffered, like the others that a fork handler closes.

**Test.** `test_fork_during_the_read_of_a_record_does_not_deadlock_the_child`.

**Cost.** None.
