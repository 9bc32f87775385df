# After `cancel` had reported a payment as settled, a later payment's retry reported it again

**Found by** a model-run reading, and shown on a real node. A transfer timed out, and `cancel` reported it as settled. An identical second
transfer reached no node. Its `--retry` exited with 0 and the first one's id, so one of two payments was made.

**Cause.** The first entry stayed abandoned, and any retry resumes such an entry.

**Fix.** `cancel` marks the entry as reported, and as awaiting a retry. A retry still reports it, unless another call awaits one too: then it is
ambiguous. Removing the entry would make the first call's own retry pay twice.

**Test.** `sdk/python/tests/test_retry_after_cancellation.py`.

**Cost.** Exit code 4 also if the failed call was a repetition of the first. Only the default state directory is marked.
