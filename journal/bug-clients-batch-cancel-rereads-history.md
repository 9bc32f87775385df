# `cancel` of a batch downloads each later transaction of `pay` up to 64 times

Open. Found by an independent, model-run test of the clients. A regression of the fix for
[keyed rows without a reference lock](bug-clients-cancel-misses-keyed-row-without-reference-lock.md), which stays, because it removed a wrong answer.

**Symptom.** A batch of 255 referenced transfers is rejected, and `pay` then sends unrelated rows. With a real node on a busy machine,
`cancel` of the batch took 33.5 s instead of 1.1 s after 100,000 rows, and 120 s instead of 26.5 s after 300,000. After 300,000 rows,
Python's `cancel_transaction` had not returned within about 2.5 minutes. No answer was wrong. A repetition restarts the search.

**Cause.** `find_other_row` in Rust and `check_paying_rows` in Python scan the history once per lock. A large batch has nearly all 64
amount buckets, and so does each large transaction of `pay`.

**Possible fix, not attempted.** One unfiltered scan reads each transaction once. But it also downloads the account's incoming
payments, and matches transfers that are not rows. A history filter that accepts a set of locks avoids both, and changes the API.

**Test.** `tests/known_issues/test_batch_cancellation.py` counts Python's requests that return the same transaction, and is expected to fail.
