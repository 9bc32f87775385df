# The node's share of the latency

**Problem.** A transfer waits for about three heights, so each delay between a block and its prepare counts three times. In the
first release a signature passed through the ledger thread to collect its payloads, and waited behind any execution there.

The ledger now publishes each executed payload in a shared map before it reports the block valid. The consensus thread attaches
the payloads itself, and sends its writes straight to storage. The old path was not timed with the new engine.

Eight real nodes on one 32-core machine at a load average near 80, over loopback, at 4,000 transfers/s. From the debug log of one
run:

| Step | p50 | p99 |
|---|---|---|
| Building a payload | 1.8 ms | 8 ms |
| From its arrival to a block's validation | 3.7 ms | 20 ms |
| From there to the signature leaving, with the fsync | 5.4 ms | 16 ms |

Writing a block before it is validated could save part of the last row, which is under 1% of submit-to-final, and was [built later](staged-payloads.md) for bursts.

## Batching delays

The same setup, in three alternating runs of 20 s:

| `verification_delay` | p50 of submit-to-final | Cores per node |
|---|---|---|
| 25 ms (kept) | 2.40, 2.40, 2.39 s | 0.123, 0.123, 0.135 |
| 5 ms | 2.34, 2.33, 2.44 s | 0.163, 0.164, 0.161 |
| 0 | 2.33, 2.33, 2.37 s | 0.158, 0.157, 0.168 |

A shorter delay gains at most 70 ms for about 28% more CPU time. `min_transaction_age` stays 0, because the engine adds an age
when payloads are slow.
