# At a thread limit, clients' history queries aborted the node

**Found by** an independent, model-run test of unreproduced leads.

**Symptom.** With `RLIMIT_NPROC` eight threads above its usual need, a node got eight history queries for accounts that it does not serve. It ended with `failed to spawn thread` and SIGABRT.

**Cause.** A search of the archive starts up to 32 threads with `Scope::spawn`, which panics if a thread cannot start, and every panic ends the process. The helper threads of block execution, of the state commitment and of the replay's prefetch did the same, so a search that took the last threads could also have made a large block abort the node.

**Fix.** Work whose thread cannot start runs on the calling thread. The prefetch skips it.

**Cost.** One allocation per helper thread of the state. At the limit, a search probes packs one by one, and may need a repeated request to finish.

**Tests.** `a_search_succeeds_at_the_thread_limit` (storage) and `a_task_runs_on_the_calling_thread_only_if_its_own_cannot_start` (state).
