# A hanging archive mount blocked the local history

- **Found by** an independent, model-run test of the storage code. After 512 timeouts, the history of served accounts got no response.
- **Cause.** Each call that timed out kept one of the threads that all buckets share.
- **Fix.** A directory has 32 permits, and a call keeps its permit until it returns.
- **Cost.** One more task per file call.
- **Test.** `a_directory_that_hangs_does_not_take_the_threads_of_other_buckets`.
