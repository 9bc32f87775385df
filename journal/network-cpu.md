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

## The busiest node

**Problem.** On 800 nodes the mean was 0.16 of a core, but the busiest node used 0.21 to 0.22.

**Cause.** On 160 real nodes, the four busiest were among the first to start, and had 19 to 24 peers against a mean of 12.
Their network threads took 0.092 to 0.102 of a core, against a mean of 0.069.

**Even peer counts.** A node with more inbound than outbound peers refuses each dialer once. A lower
`max_inbound_peer_count` would do the same, but would leave no slots for nodes that accept no links. Two networks of 160
nodes ran side by side on sixteen 8-core AMD EPYC VMs in four regions, for 60 s at 4,000 transfers/s with a burst of 12,000/s
in every 20 s. The second also had the prefetch and the fewer announcements below. One run:

| | Before | After |
|---|---|---|
| Most peers | 24 | 15 |
| Cores, mean / busiest node | 0.185 / 0.239 | 0.176 / 0.206 |
| Network thread, mean / of the busiest node | 0.069 / 0.102 | 0.059 / 0.067 |

**Two smaller changes.** Networks of 16 nodes side by side on four such VMs, at 4,000/s, in two runs. A third is left out,
because the previous run's load was still resending into it.

| Version | Network thread, cores |
|---|---|
| Both changes | 0.0522, 0.0518 |
| Without prefetching a batch's cache entries | 0.0553, 0.0535 |
| With four announcements of each pushed transaction instead of one | 0.0538, 0.0544 |

In the simulator (200 nodes, 2,000/s), one announcement saves 13% of the transaction bytes. When a quarter of the nodes turn
silent, it raises a transaction's p99 from 865 to 1,035 ms, and leaves that of payloads at 360 ms.

**One timer per hop for transactions.** A transaction waited 25 ms for its signature batch, and then for the 70 ms flush. Now
the network thread delivers once per flush interval, the verifier starts after 1 ms, and the flush follows. I expected the
larger batches to save CPU time, but alone they saved none: clients' submissions then formed small batches of their own. The
gain came once those waited for the next gossip batch. Networks of 20 nodes side by side, in two runs:

| Version | Cores per node | Verifier | HTTP | Block to 99%, p50 |
|---|---|---|---|---|
| Two timers | 0.147, 0.144 | 0.029, 0.028 | 0.021, 0.021 | 0.15, 0.14 s |
| Two timers, `verification_delay` 60 ms | 0.130, 0.125 | 0.024, 0.023 | 0.013, 0.012 | 0.26, 0.22 s |
| One timer | 0.148, 0.144 | 0.030, 0.029 | 0.022, 0.022 | 0.15, 0.15 s |
| **One timer, clients share the batch** | 0.129, 0.126 | 0.024, 0.023 | 0.012, 0.011 | 0.15, 0.15 s |

Over half of the saving is fewer HTTP requests, because the load generator batches while it awaits a response. That part
reaches only nodes with busy clients. The price is the response to a submission: under load it takes up to one flush
interval instead of 25 ms. Simulated on 800 nodes, a transaction reaches 99% after 525 ms instead of 505 at the median.

**Result.** 256 nodes on the sixteen VMs, for 88 s at 4,000/s with one burst: 0.116 of a core on average and 0.135 at the
busiest node, at 1.005 copies. All 77 blocks reached 99% of the nodes within 0.38 s, and 162 sampled votes within 0.29 s.
This build also had the faster verifier and ledger.

## A burst of 30,000 payments per second

**Problem.** On 128 nodes on VMs, the network thread took 0.35 of a core at that rate. A quarter was the item cache, nearly all in cache misses: its hash map took two per look-up and two per eviction,
and only the first 128 items of a batch were prefetched.

`thread_cost` with 8 nodes and 30,000/s, all versions side by side on a busy 32-core VM, three times. Each row includes the earlier ones.

| Version | Cores | Wake-ups/s |
|---|---|---|
| Waits on the socket above 8 MB/s, as before | 0.155, 0.134, 0.155 | 297, 311, 258 |
| Sleeps for as long as the socket's buffer allows | 0.151, 0.132, 0.149 | 235, 243, 212 |
| An index with one cache line per look-up, and prefetches at every step | 0.141, 0.123, 0.136 | 234, 238, 213 |
| Growth without copying | 0.144, 0.121, 0.140 | 232, 240, 210 |

- I expected more from the sleep. Loopback delivers a write at once, so a real link should wake the thread more often, which I did not measure. The first 2 MB of a transfer on loopback take 15 to 30 ms longer.
- The last row saves no CPU time. It removes a pause: doubling the queue and rebuilding the index took 130 ms in 10 s of a profile, about half of it at once, in the first burst of every node.
- QUIC now acknowledges every 32nd packet at once instead of every 8th. Four nodes at 20,000/s made 269 to 273 writes per second instead of 324 to 328, for 1 to 5% less CPU time.
- Runs in turn on this machine varied by 50%, and showed none of these differences.

On the VMs, the median node's thread took 0.23 of a core in the burst instead of 0.32. That build had all but the last row, [parity](packet-loss.md), and also huge pages and faster Merkle hashes.

**What remains.** The profile is flat again: fresh pages 5 to 11%, LZ4 and SHA-256 3 to 5% each, allocation 5%. A write costs about 30 µs at both ends together, and 12 peers at a cycle of 20 ms need 600 per second.
A shorter retention would not save the fresh pages, because a burst adds the same memory to any retention longer than itself. The busiest origin compresses its transactions once per peer, which I did not change.
