# A client on payment ids

## Problem

The client inferred a payment's identity from lanes, guards and a journal with markers. A burst of 1,200 keyed payments per second had a p99 of 33 s, and
ten known issues came from those rules. With ids in the ledger, one account has to reach 10,000 per second, with a p99 within 0.3 s of a plain transaction's.

## Coalescing

| Option | Assessment |
|---|---|
| One loop per call | By formula, 23,000 held requests at 10,000/s and 2.3 s |
| One loop per wallet | A held look-up ends only when all its ids are decided, so new payments would delay old ones |
| A fixed interval between groups | Delays an idle wallet, and opens connections without bound while finality stalls |
| **An interval of 20 µs times the square of the running groups** | No delay when idle. By formula, about 50 groups under load and 200 after a stall of a minute |

Only the last was built. All timings are from `examples/time_client.rs`: 20 s open-loop, dev profile, four real nodes on loopback, a shared 32-core VM. Every payment became final.

| Version | Rate | Load average | Keyed p99 | Plain p99 | Client CPU |
|---|---|---|---|---|---|
| First | 10 | 20 | 2.46 s | 2.46 s | 0.7 s |
| First | 1,200 | 19 | 2.52 s | 2.48 s | 3.2 s |
| First | 10,000 | 18, 22 | 2.99, 2.89 s | 2.67, 2.64 s | 12.2, 11.9 s |
| Last, on four threads | 1,200 | 30 | 2.56 s | 2.49 s | 3.3 s |
| Last, on four threads | 10,000 | 43, 76, 85 | 2.99, 3.10, 3.70 s | 2.60, 2.76, 3.01 s | 10.7, 10.5, 10.3 s |

The rate holds. The gap of 0.3 s holds at 1,200/s, and at 10,000/s it is not established: it was 0.26 to 0.32 s at best, and grows with the machine's load.

- Caching checked addresses, and sending a provisional result only on a change, together cut the single-threaded client's CPU time from 11.3-11.8 s to 8.2-8.8 s in three alternating runs. They were not timed apart.
- The rollback check cost each group a median of 10 ms before signing and 77 ms before reporting, at a load average of 68. It now runs once a second per node, and a busy client stores the block in the background.
  Three alternating runs at load averages of 60 to 230 were too noisy to show a gain.

## Wrong first rules

A model-run test of real processes found both.

- A pending attempt with other content was an error. The caller's own earlier attempt could be pending on another node and win, so both callers were told "unpaid". Only a final one is an error now.
- A journal entry whose guard the upgrade had retired continued under a random id, so a restored copy paid again. The id is now the start of its transaction's digest. The nonce would also do, but
  a cancellation by transaction id could not derive that.

## Other choices

- A plain call refuses an abandoned payment, and a retry never makes a new one. That replaces the markers, and costs an explicit refusal when a call dies before it has stored its file.
- A transfer has no default deadline, because an attempt dies after 256 heights anyway, and a wrong clock would expire it.
- A close follows the local clock. The final block's time lags by one round of finality, which would double the delay.
- `cancel` needs a transaction that a node or a file knows. By its id alone, an unsent transaction and a mistyped one look the same.
