# A gateway without state

A safe integration outside Rust and Python meant porting 1,250 lines. The gateway runs the SDK's engine behind HTTP. All figures are from real
processes (`scripts/measure_gateway.py`) on a shared 32-core virtual machine, at load averages of 20 to 300.

## One key, one outcome

The SDK signs again after another call's rejection, which suits a person who tops up and repeats a command. Over HTTP it pays twice: the client sees
`rejected` and pays under a new key, and then a proxy's delayed duplicate of the first request finds the funds. A table of answers would need shared state.

So the gateway signs only at a height at which the id has no outcome at all (`keeps_first_outcome`), and the ledger skips the payment if one follows.
Its look-ups pass `after_height` 0, because a pending attempt hides the outcomes up to that height. An offer is withheld if its id has any outcome.

A 404 needs a node at or above the highest height that the gateway has seen. The first design trusted any node whose finality advanced.

## Tokens

| Limit | Verdict |
|---|---|
| Per payment, per recipient | Needs no state, so it is exact on any number of gateways |
| Per hour, in each process | Not built. It multiplies by the gateways and their restarts, so the stated number would be false |
| Per hour, from the history | Not built. An id does not show its token, and concurrent payments pass the check together |
| The balance of a separate account | Exact. The manual recommends it |

Adding a prefix to each token's keys was the obvious isolation. But replacing a token would then change the ids, and a retry would pay again. So a prefix is required, and never added.

## Webhooks

One message per payment cannot be both ordered and fast, since each waits for a round trip. Messages of "whatever has arrived" overlap after a crash under
different ids, which defeats a receiver that deduplicates by `webhook-id`. So the boundaries depend only on the history, and the cursor is stored only at one.
The default of 100 events stays below the 100 kB that some frameworks accept, because a refused message blocks all later ones. For the same reason, references lose their control characters.

## Latency against the SDK

Finality takes 2.3 s and varies by 100 ms between runs, so the SDK and the gateway run at the same time, at 10,000 payments/s each. Each cell lists the runs.

| Version, HTTP/2 | Added to p99 in ms, workers unpinned | Pinned | CPU µs per payment, pinned | Peak MiB, pinned |
|---|---|---|---|---|
| A task and a channel per payment; all risk fields | 44, 97 (profiled), 99, 46, 20 | 28, 44, 37 | 86, 78, 84 | 217 to 220 |
| Only the risk figure | 47, 34, 75 | 26, 53, 21 | 80, 77, 79 | 218 to 227 |
| An observer instead of the task and the channel | 58 (profiled) | 62, 42, 38 | 77, 70, 72 | 178 to 197 |
| The same, in runs of 30 s instead of 10 to 15 s | | 28, 51, 4 | 82, 68, 80 | 175 |

- The gap is the burst: a block decides about 3,000 payments at once, and each response costs about 25 µs. Lists of 100 added 4 ms, at 27 µs per payment.
- The profile is flat. Within bursts, the kernel has 26%, `h2` 15%, the allocator 10% and Tokio 9%.
- In the samples of a burst, both workers often alternated on one core in slices of 4 ms. `--pin-workers` prevents that.
- Wrong guess: that shorter responses or fewer tasks would narrow the gap. Each saves 5 to 7% of the CPU time, and the noise hides any gain in latency.
  The short response stayed because the generated TypeScript client mishandled the flattened risk.
- HTTP/1.1 needs 23,000 connections at this rate and latency, above the machine's limit of 20,000 open files. That run failed in the load generator.
- Not tried: answering a block's oldest group first. It holds the slowest payments, so p99 would no longer include the burst.
