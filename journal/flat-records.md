# Flat records, and hashes in vector lanes

## Problem

A block of 45,000 payments took 100 to 130 ms to execute on the path to its prepare, and a payment cost the ledger, its helper threads and the hasher about 11 µs of a node's 27.
[The earlier work](ledger-cpu.md) had overlapped the cache misses, and left a flat profile. Grouped by cause instead of by function, `perf` showed four items:

| Cause | ns per payment, roughly |
|---|---|
| Each changed account was a shared allocation, which the overlay, the cache, the write batch and the hasher each touched for its reference count or its key | 1,100 |
| BLAKE3 and SHA-256 of one short message at a time | 800 |
| Invoice locks, whose two ids were not prefetched | 1,000, for payments that have one |
| With 4 million accounts, reads from the disk | 5,400 on the verifier threads |

Figures are from `ledger_benchmark --payment-ids --currencies 1` on a shared 32-core Zen 5 VM at a load average of 30 to 100, unless they say otherwise. Its hyperthreads were busy with compilers,
so one build's runs differ by up to 30%. Two builds always ran at the same time, on two cores each. Every pair had the same state root.

## Roofline

A payment with a skewed sender changes 1.5 accounts. Computed, for this processor with huge pages:

| Step | Least work | ns |
|---|---|---|
| To the verdict | About 20 cache lines at 7 ns, 3 blocks of SHA-256 at 12 ns, and 200 ns of rules and decoding | 380 |
| Encoding and finalization | 10 lines, 2 blocks of SHA-256, 1.5 of BLAKE3, and 80 ns of encoding | 190 |
| Hasher | 3 expansions of 448 AES instructions at two per cycle, and 5 blocks of BLAKE3 | 230 |

## Each change

Blocks of 45,000 single payments from a million accounts, in µs per payment, before → after. Each row is one pair of runs. "Check" is the verdict and what follows it; "others" are the hasher, the writer and the helpers, including the mempool's.

| Change | Verdict | Check | Finalize | Others, CPU |
|---|---|---|---|---|
| A block's changes are one buffer, the overlay points into it, and the cache overwrites its own copy (without huge pages) | 1.90 → 1.64 | 2.63 → 2.33 | 1.61 → 0.96 | 2.67 → 1.98 |
| 16 messages per BLAKE3 or SHA-256 with AVX-512, and the expansion in 512-bit vectors | 1.32 → 1.31 | 2.02 → 1.97 | 0.97 → 0.92 | 2.04 → 1.28 |
| Outcome chains after the verdict; their hashes and the window's keys in lanes; accounts decoded in place | 1.20 → 0.85 | 1.53 → 1.33 | 0.69 → 0.70 | 1.05 → 1.18 |
| The same with invoice locks, whose ids it prefetches | 2.08 → 1.22 | 2.66 → 2.00 | 1.12 → 1.13 | 1.38 → 1.34 |

**Outcome chains.** No rule reads one, so the executor only lists the links. A sender's links depend on each other, so they are hashed by depth: every sender's first, then every second.

**Pages.** The first version had one buffer of about 13 MB per block, and copied each record into the write batch. Page faults then took 480 ns per payment, more than the copies that it had removed. Records are now in pages of 64 KiB, which the batch shares:
100 ns of faults in the profile. It was timed only together with the bucket table below: check 1.74 → 1.51 and finalize 0.87 → 0.72, and no difference in a second pair with locks.

**Loading 4 million accounts.** A profile of 128 real nodes put nearly half of the verifier's time into reads of recipients. A cached account now takes about 127 bytes instead of 143, so 5 million fit, and a thread loads them after the start.
It may insert whatever the store returns as long as no shard has evicted, because until then the cache has every changed record. With blocks of 20,000, the reads fell from 5.4 µs per payment to none.
It costs about 2 s of CPU time per start, and such a node reaches its cache's size at once: 1,290 instead of 930 MB after 1.6 million payments. A state above 5 million accounts gains nothing.

**The transactions root** is now computed during the execution, in chunks of 1,024 leaves. The benchmark shows no gain: a verdict of 0.85, 0.87 and 0.68 against 0.80, 0.81 and 0.71. We kept it because the verdict no longer waits for a second thread to get a core,
and because on a real node that thread spent 200 ns per payment on page faults.

Not timed by themselves: sorting a write batch by positions alone, growing the window's tables after a block, and testing an early execution's miners against the block's table of accounts.

## Together

`4e2b396a` → `97a52ca7`, both with huge pages: the range of three pairs with new seeds, in µs per payment. The second build also has the hasher's own thread and the changes to admission, which "others" and "finalize" include.

| Blocks of 45,000, version 5, a million accounts, except | Verdict | Check | Finalize | Others, CPU |
|---|---|---|---|---|
| Nothing | 1.21–1.44 → 0.88–0.98 | 1.65–1.93 → 1.42–1.59 | 1.11–1.89 → 0.82–0.92 | 2.25–2.32 → 1.08–1.19 |
| A leader: until its proposal, and the whole build | 1.36–1.58 → 0.84–1.02 | 1.81–2.09 → 1.25–1.43 | 1.06–1.47 → 0.63–0.75 | 1.96–1.98 → 0.84–0.93 |
| Invoice locks | 2.04–2.10 → 1.05–1.20 | 2.43–2.69 → 1.59–1.67 | 1.30–1.44 → 0.83–0.91 | 2.18–2.33 → 1.11–1.25 |
| Version 4 | 1.27–1.42 → 0.63–0.99 | 1.75–1.86 → 0.92–1.68 | 1.06–1.46 → 0.54–0.81 | 2.07–2.31 → 0.86–1.04 |
| Uniform senders | 1.42–1.51 → 0.76–1.05 | 1.98–2.17 → 1.20–1.62 | 1.41–1.63 → 0.77–0.98 | 2.69–2.98 → 1.33–1.46 |
| 250 payments per batch | 0.70–0.75 → 0.48–0.51 | 1.01–1.07 → 0.66–0.94 | 0.44–0.47 → 0.30–0.33 | 0.83–0.92 → 0.34–0.36 |
| 400 blocks of 4,000, which fill the window | 1.37–1.52 → 0.95–0.99 | 1.93–2.11 → 1.39–1.47 | 1.71–1.92 → 0.90–0.98 | 2.72–3.10 → 1.51–1.54 |
| 4 million accounts; reads took another 4.8–5.6 → 0 | 1.13–1.34 → 0.97–0.98 | 1.49–1.71 → 1.41–1.61 | 0.89–1.06 → 0.79–0.83 | 1.97–2.10 → 2.34–2.47, with the loading |

Two real nodes on two cores each took 150,000 batched payments/s for 20 s (`scripts/measure_throughput.py`), in three alternating runs at a load average of up to 140. The later build has other changes too. No history was checked.

| Build | Node, µs per payment | Ledger's thread | State writer | Resident MB | p99, s |
|---|---|---|---|---|---|
| `4e2b396a` | 7.9, 8.0, 7.7 | 2.7, 2.8, 2.6 | 0.66, 0.63, 0.61 | 1,054, 1,065, 1,047 | 2.78, 2.77, 2.77 |
| `325e16f4` | 5.1, 5.7, 5.5 | 1.3, 1.5, 1.4 | 0.53, 0.56, 0.57 | 1,189, 1,165, 1,153 | 4.11, 2.48, 2.50 |

We did not find the cause of the 4.11 s.

## What failed or was not built

| Option | Result |
|---|---|
| A hash table with buckets of eight, one cache line and one SSE2 comparison each | Removed. The profile put 230 to 420 ns per payment into the probe loops, and we guessed mispredicted branches. Four pairs gave no gain on the thread (2.51 to 3.41 against 2.39 to 3.79 µs), and four with locks and a full window 3% |
| No lock between two prefetches of the cache | Reverted. We guessed that an atomic instruction waits for the page walks before it. Six pairs of profiles showed no smaller share. It was not tried on an Intel processor |
| Records inline in the cache's table | Not built. 168 bytes per account (computed) would not hold 4 million |
| Hashing several blocks' changes together | Not built. Of 320,000 uniform recipients among a million, 14% repeat (computed), and the work would collect before the snapshot height |
| Loading accounts on a second core during the execution | Not built. It could hide about 0.4 µs on an idle machine (from the profile), but the nodes that decide the quorum have no idle core |
| Reusing the window's keys from the admission | Not built. A key takes about 20 ns in a lane, which is less than the cache miss for a stored one |

## What stands in the way

- A batched payment misses its target of 4 µs. Of its 5.5, the ledger, the hasher and the writer take 2.3; the writer's time is mostly in `lsm-tree` and the kernel.
- The verdict takes over twice its roofline, and no function has over an eighth of it.
- On the VMs with four nodes each, execution took 1.8 µs per payment in blocks of 4,000 and 3.5 µs in a burst's blocks of 18,000, while the other nodes execute the same block and verify signatures. We did not separate that contention from page faults.
- While the heap grows, page faults take a fifth to a quarter of the ledger's thread on a real node.
- Without AVX-512, the hashes take as long as before.
