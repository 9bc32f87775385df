# The network thread's CPU time

**Problem.** A node has 0.2 of a core, which leaves about 0.04 for networking. On 800 real nodes at 4,000 transfers/s, the
network thread took 0.075 and was the largest consumer.

**Profile** (`perf`, 16 real nodes on one shared 32-core VM): 38% kernel, with task switches as the largest item; 14% libc,
mostly copying and allocation; 11% in the lookups of gossip items; 4% SHA-256; under 2% AES-GCM. No item dominates.

**The design before this.** One thread owns all sockets, and sleeps instead of waiting on them, so a packet causes no
wake-up. Votes go to consensus once per flush interval, and the flush follows 5 ms later, so a hop costs one timer.

**Changes.** They were measured only together.

1. Flush intervals of 40 and 70 ms instead of 25 and 50 ms.
2. Three polls per flush interval instead of one every 5 ms. Blocks and sync wake the thread, and keep polls frequent.
3. A direct-mapped table finds a duplicate vote by comparison, without SHA-256.

`devnet --nodes 16 --regions` under `load --rate 4000`, the old and the new binary at the same time on that VM:

| | Before | After |
|---|---|---|
| Network thread, cores | 0.050, 0.047 | 0.041, 0.039 |
| Socket writes/s | 570, 563 | 412, 410 |
| Submit to final, p99 | 9.9 s, 10.4 s | 10.1 s, 10.2 s |

In a third pair, other work starved both devnets: p99 was 42 s before and 53 s after, at 0.034 and 0.028 cores.

The cost, simulated on 800 nodes as in `journal/vote-gossip.md`:

| Time to 99% of nodes | Before | After |
|---|---|---|
| Vote p50 / p99 | 235 / 325 ms | 300 / 390 ms |
| Transaction p50 / p99 | 410 / 565 ms | 540 / 720 ms |
| Payload of 8,000, p50 | 460 ms | 480 ms |
| Cold payload of 60,000 | 2,035 ms | 2,095 ms |
| Writes/s | 800 | 567, the sum of two runs |

**Not tried.** Five outbound peers instead of six should save a sixth of the packets and vote copies. Another allocator
should cut the libc share.
