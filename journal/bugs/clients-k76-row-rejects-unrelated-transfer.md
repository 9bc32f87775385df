# A row of `pay` rejects an unrelated open transfer (open)

Found by the model-run promise check, on real processes.

**Symptom.** A batch, a draft or a `--no-wait` transfer is `rejected` with `guard_conflict`, and loses its fee. The answer is right.

**Cause.** A lock has 10 bits of the reference.

**Not fixed.** These options were examined on paper, beside those in `payment-guards.md`:

| Option | Result |
|---|---|
| Use the free buckets | At most halves the probability, and new locks miss those of signed transactions |
| `pay` waits for open transfers | It does for pending ones, and cannot see the others |
| The wallet signs a batch again | Its caller has stored the ids, would read `rejected`, and could pay twice |

## Why no fix is possible

In block version 3, one common bucket rejects a transfer, and a sender has 2,048. Each row must share one with its own transfer, so among 2,049
references some row shares one with another's transfer. Without the exclusion, both would pay. Exact exclusion needs state per reference, and so a new block version.

**Test.** `unrelated_row_with_the_same_lock_does_not_reject_a_batch` is expected to fail.

A second model has checked this argument.
