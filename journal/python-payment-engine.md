# The Python SDK's payment engine

## Problem

At `9d47542` each `send_transfer` read its key's lane, signed one transaction and polled for it alone. Offered 400 keyed
payments per second, one process achieved 87. A broker needs 1,200, which is 3,000 calls in flight at a latency of 2.5 s.

## Options

| Option | Verdict |
|---|---|
| One request loop per call, on payment ids | Not built. A request costs about 1 ms of CPU under the GIL, and a payment needs six, so the limit is below 200 per second (estimate) |
| One loop per wallet that polls all open ids | Not built. The look-up's `wait` ends only when every id has an outcome, so the loop would have to parse 3,000 statuses several times per block |
| The first caller's thread serves the others | Not built. Ctrl-C or an `on_status` exception in that caller would strand the other calls |
| **A run every 40 ms, on a thread of its own** | Chosen. A run is the plain sequential algorithm over the calls that arrived meanwhile. They share one look-up, one batch and one long poll, and finish in the same block. An idle wallet starts its run at once |

`_payment_call.py` holds the rules and does no I/O, so `test_payment_rules.py` can script the races.

A blocking caller waits on a `SimpleQueue`, not on a `Future`. A future's condition is entered by Python code, so a
`KeyboardInterrupt` can leave it acquired, and the run's thread would then block all its other calls.

## Measurements

`docs/python-sdk.md` has the table. A profile at 1,200 per second is flat: HTTP takes 31% of the time under the GIL,
and nothing else over 15%.

- **Wrong guess:** I expected thread-per-call to match futures. In the first run of two series its p99 was 7.8 and 4.1 s, while the pool
  created 3,000 threads, and 2.9 to 3.6 s once they existed. The SDK cannot fix that, so the manual recommends futures.
- **Keyless payments** first had a p99 of 3.7 to 5.1 s at only 50 per second. The calls were identical, and each probed the lock
  of all 125 running ones, for 14 ms of CPU. A wallet now skips the entries that it holds itself. The benchmark now also gives
  each call its own reference, so the table does not measure that change alone.

## A thread per call at 1,200 per second

Its p99 had once missed the margin of 0.3 s. Timing each stage of the slowest 3% of the calls, with real nodes at a load average of 140, put the loss before the call starts: 228 ms, against 42 ms with futures.
The process is short of the GIL. A block wakes about 500 threads, a full garbage collection with 3,000 threads takes 150 ms, and the benchmark's `sleep(0)` released the GIL before each overdue call.
[Hedging](client-failover.md) then added a thread to each request, and shortened the polls to 0.5 s, so a run made about seven requests.

| Change | Result on the busy machine |
|---|---|
| The run yields the GIL after it wakes each caller | Worse: reporting a block took 1 to 3 s instead of 0.1 to 0.6 s. I had expected fewer waiters to help |
| The benchmark sleeps only if a call is not due | Kept. At a load average of 260, the p99 fell from 12 to 18 s to 4.3 to 9.3 s |
| No garbage collection | 3.1 s instead of 4.3 and 4.7 s. That is the application's setting, so the SDK leaves it |
| **In a stream of runs, the first poll waits 2.5 s** | Kept. CPU time per 18,000 futures fell from 13.0 and 13.7 s to 7.6 and 8.0 s, and with threads from 22.6 and 20.7 s to 16.9 and 15.4 s |

The variants ran concurrently, each with its own devnet. A long poll would delay a failover, so any run that leaves a node now makes the others hedge. With the node paused at 100 payments/s, the p99 was 2.85, 2.97 and 3.32 s, against 3.23, 3.11 and 3.24 s.
The last runs of a stream have no later one, and can need 2 s longer to leave a silent node.

**The margin is still missed.** On a quiet 32-core VM at `b89b1c6`, with up to three other benchmarks beside it and about three cores busy on average, the p99 was 2.91, 2.49 and 2.68 s, against 2.36, 2.38 and 2.36 s for plain transactions.
The script that times the stages ran there too. Each cell is the mean of the slowest 3% of the calls, in ms.

| Run | p99 (s) | Until the call starts | Until it is signed | Longest garbage collection |
|---|---|---|---|---|
| Threads, while the pool starts them | 2.77 | 165 | 185 | 115 |
| Threads, twice more | 2.54, 2.47 | 32, 31 | 77, 78 | 114, 113 |
| Threads, with `sleep(0)` | 2.51 | 61 | 70 | 111 |
| Threads, without garbage collection | 2.78 | 23 | 496 | |
| Futures | 2.44 | 12 | 47 | 114 |

So starting the threads explains the first run, and `sleep(0)` hardly matters on a quiet machine. The garbage collector is not the cause of the later misses: one run without it missed too, between the call's start and its signature.
That stage starts three threads, for the dispatcher, the run and the look-up, and each start waits for the GIL. Long-lived threads are the next thing to try. We did not confirm that cause.

## Smaller decisions

- `outcome.id` is a `str` that also carries the payment's index. Programs of the releases call `get_receipt(outcome.id)`,
  which would otherwise fail whenever a concurrent payment happened to share the batch.
- A release's guarded transaction that never settled continues under an id taken from its digest. My first version said "not
  paid, send it again", which a restored copy of the entry repeated after the payment had been made.
- Other content under one key is an error only once it is final. Failing on a pending attempt told two partitioned callers
  "not paid", and one of them then settled.
- `cancel_transaction` refuses an id that no node knows. A mistyped sequence number would cancel another transaction.
- `find_transfers` lets the node compare references, which removed the Unicode tables.
