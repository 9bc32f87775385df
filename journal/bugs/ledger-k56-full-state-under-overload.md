# A full state under overload took more than 2 GiB

**Found by** a model-run measurement of K56, which a reading had predicted.

**Symptom.** `fill_state --open-lanes` filled a real node's state. Sixteen senders at sixteen addresses then submitted as fast as it accepted:
1.6 million single no-ops, and then 128,000 transactions of 256 no-ops. One run each on a shared 32-core machine, without a memory limit:

| Node | Resident MiB at the start | Peak with single no-ops | With 256 | Most pending single no-ops |
|---|---|---|---|---|
| `c4b2ff4` | 1,314 | 2,155 | 2,374 | 956,000 |
| Fixed | 1,367 | 1,965 | 2,017 | 385,000 |
| Fixed, with a peer | 1,261 | 1,982 | 2,011 | 378,000 |
| That peer, which had just joined | 1,437 | 1,942 | 1,984 | |

**Cause.** The mempool's limit left out the transactions of tentative blocks, which took over twice as much.

**Fix.** From 12 million cells on, `ledger.max_mempool_bytes` is also a threshold on all pending transactions. Beyond it busy clients are
refused, and beyond 5/4 of it all are. Smaller states keep their throughput: with an empty state the same load peaked at 1,001 MiB.

**Test.** `tentative_blocks_count_against_the_limit_beside_a_large_state`.

**Cost.** With the full state, the two loads took 12 and 24 s instead of 7 and 14 s.

**Limits.** Only 31 MiB remained. Many peers, rival blocks, a faulty leader or full buffers of the API can add more, and were not measured
together with this load. Queries did: see `core-full-state-exceeds-2-gib.md`.
