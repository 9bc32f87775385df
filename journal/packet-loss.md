# Packet loss, pacing and false queues

All runs are real processes behind the devnet's proxy, in four regions with 0.5% loss each way, unless marked. The machine was a shared 32-core AMD EPYC VM at a load average of 50 to 140, so the two
versions of each pair ran side by side.

## What 0.5% loss cost

A lost packet stalls its stream for a round trip and a further flush. In a burst a batch of transactions has 10 to 20 packets, and a block's keys have 35 or more.

| `4e2b396a` | No loss | 0.5% |
|---|---|---|
| Simulated, 120 nodes, 10,000/s, two seeds: transaction to 99% of the nodes, p99 | 240, 245 ms | 435, 440 ms |
| Payload, p50 | 230, 205 ms | 295, 305 ms |
| Prepare certificate, p50 | 325, 310 ms | 370, 390 ms |
| 16 real nodes, 6,000/s, one run each: copies per transaction | 1.05 | 1.30 |

Votes and blocks are flooded, and lost at most 10 ms at p99. The duplicates came from trees that moved after each loss, which gossip has since stopped doing.

## Options

| Option | Verdict |
|---|---|
| More streams | Not built. Batches already have one each, and the consensus stream's order carries its dictionaries and the references of compact blocks |
| Sending critical frames twice | Not built: transactions and keys are the critical frames, and are most of the bytes |
| Reed-Solomon | Not built: about 5% of the losses in a group of 10 have a second one (computed), which is all that it would add |
| **One XOR datagram per group, below QUIC** | Chosen. It covers all frames, QUIC authenticates the result, and the protocol does not change |

The receiver XORs each datagram into one buffer per link, so it stores no datagram and needs no sequence number. A reordering or a lost parity datagram only spoils one group. The parity has the size of a full
datagram and precedes the last one of a write, so it takes no system call. ALPN tells whether the peer decodes it.

A link sends parity only for 60 s after a loss, and only above a round trip of 50 ms. A group ends at 24 datagrams, or at 8 once it is a fifth of the round trip or 80 ms old.
My first groups of 16 and 4 added 12% of bytes, which cancelled the duplicates that they saved.

Ten nodes with two outbound links each, 8,000/s, three pairs, with the trees that no longer move. Times are in ms.

| | Without parity | With parity |
|---|---|---|
| Transaction from its first admission to each node, p99 | 379, 360, 339 | 247, 224, 246 |
| To the last node, p90 | 357, 353, 298 | 246, 222, 246 |
| From a block's first arrival to its payload at each node, p90 | 213, 179, 182 | 124, 164, 108 |
| Packets per second and node | 1,334, 1,334, 1,330 | 1,374, 1,366, 1,381 |
| Mbit/s | 13.2, 13.2, 13.3 | 13.8, 13.8, 13.9 |
| Submission to final, p99 | 3,056, 3,021, 3,187 | 3,445, 3,066, 2,943 |

The network thread's CPU time is the same. **These runs show no gain from submission to final.** Parity stays because a quorum waits for the 89th percentile of the nodes while a region is down.

With 1.8 s on every link, a retransmission takes a heartbeat far beyond the delay bound. Twelve nodes at 4,000/s, one run each, not side by side:

| Loss | Version | p50 / p99 |
|---|---|---|
| None | | 12.8 / 15.3 s |
| 0.5% | Without parity | Nothing became final: `delay_exceeded` |
| 0.5% | Groups that end after a fifth of the round trip | 15.0 / 19.0 s |
| 0.5% | **After at most 80 ms** | 13.7 / 16.8 s |

## The pacer

quinn's pacer saves at most 2 ms of its rate, or ten packets. A thread that waits 20 ms for a core thus sent 0.7 MB/s per link, while the busiest origin needs 1.4 MB/s in a burst. The controller now reports
a window that quinn does not pace, while the link has had no congestion for 5 s, has saved rate of up to 64 kB, and has space in its real window for one more write. A larger burst could overflow a stock
socket buffer of 208 KiB.

Four nodes on four cores, 10,000/s with a burst of 40,000/s, three pairs. The first was saturated.

| | quinn's pacer | Bursts of 64 kB |
|---|---|---|
| Transaction to each node, p99, ms | 1,680, 369, 361 | 651, 340, 306 |
| Submission to final, p99, s | 5.76, 3.23, 3.09 | 4.92, 2.99, 3.07 |
| Writes per second | 377, 366, 383 | 308, 308, 314 |

## A busy thread is no queue

The send window took the receiver's wait for a core, and the sender's time for its inputs, for a queue of the link. Up to half of an honest burst has the priority of excess transactions, whose window
shrinks from 35 ms on. They were then announced and requested, 200 to 400 ms later, and nodes kept their long cycles for 10 s.

A mark now counts from the kernel's receive timestamp. A wait above 100 ms still counts, so a thread that cannot keep up still slows its senders. Eight nodes on four cores, 8,000/s with a burst of 26,000/s, three pairs:

| | Before | After |
|---|---|---|
| Acknowledgements with over 35 ms of delay | 531, 333, 368 | 208, 412, 103 |
| Requested transactions | 35,910, 23,781, 19,120 | 13,297, 25,820, 356 |
| Submission to final, p99, s | 4.53, 3.98, 4.49 | 4.60, 4.41, 3.59 |

One pair was worse, and p99 shows no gain. The proxy shared those cores, and its wait remains a queue.

## Wrong guess

I expected the send windows to hold a link back when the load triples, or when a tree moves. Simulated on 64 nodes with a burst of 30,000/s and a lost region, first windows of 2 MB left the time to the prepare
certificate at 0.88 s in the median and 1.2 to 1.3 s at p99, for either priority. They are unchanged.
