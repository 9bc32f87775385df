# The ledger's CPU time per payment

## Problem

With the state on disk, blocks of 30,000 payments took 250 to 450 ms on the ledger's thread for each of building, execution and finalization.
That exceeds the timeout of the second leader, so a burst caused rival blocks and stalls.

## Roofline

A C loop on the shared 32-core Zen 5 VM, in ns per random read:

| Memory | Each read depends on the last | Prefetched in groups of 64 |
|---|---|---|
| 32 MB | 187 | 8 |
| 512 MB | 465 | 34 |
| 512 MB in huge pages | 212 | 7 |

So the thread's time was its number of dependent cache misses. Every look-up now runs in steps over a batch of 128 payments, and each step prefetches the next.
