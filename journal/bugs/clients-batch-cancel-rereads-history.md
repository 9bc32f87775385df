# `cancel` of a batch downloaded each later transaction of `pay` up to 64 times

Found by an independent, model-run test of the clients. A regression of the fix for
[keyed rows without a reference lock](clients-cancel-misses-keyed-row-without-reference-lock.md), which stays, because it removed a wrong answer.

**Symptom.** A batch of 255 referenced transfers is rejected, and `pay` then sends unrelated rows. With a real node on a busy machine,
`cancel` of the batch took 33.5 s instead of 1.1 s after 100,000 rows, and 120 s instead of 26.5 s after 300,000. After 300,000 rows,
Python's `cancel_transaction` had not returned within about 2.5 minutes. No answer was wrong. A repetition restarts the search.

**Cause.** `find_other_row` in Rust and `check_paying_rows` in Python scanned the history once per lock. A large batch has nearly all 64
amount buckets, and so does each large transaction of `pay`.

**Fix.** The history's `lock` filter accepts a list, and both SDKs scan once with all locks. An unfiltered scan would need no change of the API,
but would also download the account's incoming payments. After 100,000 rows on two real nodes and a busy machine, the command took 1.2 and 1.6 s,
and the previous build 21.7 s in one run between them.

**Test.** `tests/test_batch_cancellation.py` counts the downloads. `cancelling_a_full_batch_finds_a_keyed_row_by_any_of_its_locks` covers the longest list.

**Cost.** A node of `c5a38ba` refuses the list, which at first made `cancel` of a transfer with a reference end as unknown there. The clients now
scan once per lock after that refusal (`test_cancellation_scans_each_lock_if_the_node_refuses_a_list`).
Rust's `HistoryQuery` is no longer `Copy`.
